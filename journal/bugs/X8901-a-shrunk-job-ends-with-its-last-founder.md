# X8901: A shrunk job ends with its last founder, while a rank that it left out is silent

**State:** open. It is the cost of [X2401](X2401-replacements-go-on-beside-a-rank-that-saw-only-exits.md)'s fix, and two jobs were worse. One attempt has failed.

**Found by.** A tester of shrinks, with real processes.

**How it shows.** A server falls silent, with no exit seen, and the job shrinks without it. The remaining processes are then replaced one by one. The replacement of the last *founder*, a process that the job has had since it was last whole, times out, and so does a shrink without it.
To avoid it, start the silent ranks again, on any machine. They need only answer, and the job then goes on.

**Cause.** Only a founder may let a replacement in, or else all the ranks outside. The silent rank may only be paused. It wakes to the exits of every process that it knows of, and the store may have lost the rest.
It then has the same input as if the whole shrunk job had died, and in that case it must be able to grow whole with new processes. So a shrunk job that has no founder left would be going on beside that one.

**Tried.** To let any member that has entered the shrunk job vouch and claim, now that exits show votes. The job then went on, but so did the silent rank with new processes: `replacements_alone_do_not_go_on_beside_a_rank_that_grows_whole_without_them` failed, and it was taken out.

**What is left to try.** No rule can avoid it while an exit tells no more than its votes. An exit could also name the processes that it had let in, so that whoever has not read of their ends is barred. A job whose store has forgotten would then need `GRAYWIRE_PREDECESSORS_STOPPED` more often.

**Test.** `crates/engine/tests/job/succession.rs`: `known_issue_a_shrunk_job_ends_with_its_last_founder_while_a_rank_outside_is_silent`, and the two after it.

**Cost.** None.
