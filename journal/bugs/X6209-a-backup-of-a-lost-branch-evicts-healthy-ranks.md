# X6209: A backup from a history that an earlier restore had dropped makes healthy ranks `Superseded`

**State:** partly mended. It remains for a rank that cannot see the end of the dropped history's process, as on another machine, and for a job of which only some ranks had been restarted in that history.

**Found by.** An independent tester of operations.

**How it shows.** Backups A and B are taken, with a restart of the job between. The store is restored from A, and the job is restarted. While it runs, the store is restored from B. Every rank gets `Superseded`, though no other process exists. No result is wrong.
To avoid it, give a running job's store an empty disk, or the backup from which the job started. The ranks refill either.

**Cause.** The restore from A gave out B's incarnations again. A process that reads of another with its own incarnation, or a later one, makes way, as [X1401](X1401-an-incarnation-is-taken-twice.md) requires.

**Fix.** A rank that finds one of its claims given to another first reads its own rank's announcements in that store (`is_dropped_history` in `join/place.rs`). If all those for which it would make way had come before it, and it can see that they have ended,
it neither reads that store nor writes to it. The job goes on as it does without a store, and its log says to give the store an empty disk (`store-impaired`). The rank looks again every second, so it still makes way for a true replacement.
It also gives up staying away once another rank has refilled that store, since the job would otherwise be half in it.

**Test.** `crates/graywire/tests/store.rs`, `a_backup_of_a_dropped_history_supersedes_no_rank_that_sees_its_end`. For the rest, `crates/engine/tests/job/restarts.rs`: `known_issue_a_backup_of_a_dropped_history_supersedes_healthy_ranks`.

**Cost.** One more read for a rank whose claim has been given away. No rank can be replaced until the store has another disk.

**What was weighed.** The third is the fix. The others have not been built.

| Option | What is against it |
|---|---|
| A rank stays away from a store in which its claim is another's | A job that was cut off, and restarted on a restored store, sees just the same when it is back. It would go on beside its replacements for good |
| The process that started later wins | It rests on the clocks of different machines. B's exits, closes and addresses name processes by incarnation only, and would still end the running job's epoch |
| A rank stays away if it can see that the other has ended | It holds only where every rank was restarted in place, and the job then has no store |
| Incarnations are the later of the store's next and the time | It mends the cause, and a wrong clock would cost only what is lost today. But they would no longer count a rank's processes, which callers, the rules on doubles and the 12 bits in a message rely on. It is the one to try for the rest |
