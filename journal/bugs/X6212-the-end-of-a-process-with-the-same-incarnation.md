# X6212: The end of one process is taken for that of another with its incarnation

**State:** mended.

**Found by.** An independent tester of operations, with real processes.

**How it showed.** Two replacements were cut off, shrank and went on. The store was restored from a backup that was older than they were, and gave their incarnations to two new processes, which were superseded and exited.
The next replacements were not barred, and two jobs committed the same steps.

**Cause.** An exit, and a successor's sight of its predecessor's end, name a process by its rank and incarnation alone.

**Fix.** A rank that has read two announcements of one incarnation takes no such news for the end of both (`processes.rs`). Their votes and hosts are unknown, and they may still run, until the launcher says that all have stopped or the rank has joined the job again.
An announcement now tells the launcher's word apart from what the process has seen.

**Test.** `crates/engine/tests/job/doubles.rs`, `the_end_of_one_process_is_not_taken_for_that_of_another_with_its_incarnation`.

**Cost.** The log's entry for a replacement has changed. Availability: if a quorum of the job, on several hosts, has had incarnations given twice since it last joined, its replacements need `GRAYWIRE_PREDECESSORS_STOPPED=true` even where they ran before.
