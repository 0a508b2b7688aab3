# X6215: A job that is restarted on a restored store sums a lingering rank's input

**State:** mended.

**Found by.** An independent tester of operations.

**How it showed.** With `GRAYWIRE_PORTS`, a job was restarted on a store that had gone back to a backup, while its old rank 0 still ran. That one's next piece went to the port that the new rank 1 had too. Both new ranks gave 1, and were OK with 1001.

**Cause.** That of [X6201](X6201-a-restored-store-lets-a-replay-change-a-sum.md): the store gave the same incarnations and epoch again, so the old process's frames were authentic.

**Fix.** That of [X6201](X6201-a-restored-store-lets-a-replay-change-a-sum.md). A process that has not read its receiver's announcement cannot make a frame for it. A relay that has read it could pass the piece on, but would have given the store back the old announcements, and no join commits between its roster and the new one.

**Test.** `crates/engine/tests/job/replays.rs`.

**Cost.** None of its own.
