# X6209: A backup from a history that an earlier restore had dropped makes healthy ranks `Superseded`

**State:** mended, unless the machines' clocks put the two starts in the wrong order.

**Found by.** An independent tester of operations.

**How it shows.** Backups A and B are taken, with a restart of the job between. The store is restored from A, and the job is restarted. While it runs, the store is restored from B. Every rank gets `Superseded`, though no other process exists. No result is wrong.

**Cause.** The restore from A gave out B's incarnations again. A process that reads of another with its own incarnation, or a later one, makes way, as [X1401](X1401-an-incarnation-is-taken-twice.md) requires.

**Fix.** The running ranks [set that history aside](../setting-a-backup-aside.md), and refill the store. A first fix had them stay away from it, and only if they could see its processes' ends.

**Test.** `python/tests/test_store_places.py`, `test_a_backup_of_a_dropped_history_evicts_nobody_and_keeps_nobody_out`. `crates/engine/tests/job/restarts.rs`, `known_issue_a_backup_of_a_dropped_history_supersedes_healthy_ranks`, shows what is left: an engine that is given such a log.

**What was weighed.** The third was the first fix. The others have not been built.

| Option | What is against it |
|---|---|
| A rank stays away from a store in which its claim is another's | A job that was cut off, and restarted on a restored store, sees just the same when it is back. It would go on beside its replacements for good |
| The process that started later wins | It rests on the clocks of different machines. B's exits, closes and addresses name processes by incarnation only, and would still end the running job's epoch |
| A rank stays away if it can see that the other has ended | It holds only where every rank was restarted in place, and the job then has no store |
| Incarnations are the later of the store's next and the time | It mends the cause, and a wrong clock would cost only what is lost today. But they would no longer count a rank's processes, which callers, the rules on doubles and the 12 bits in a message rely on. It is the one to try for the rest |
