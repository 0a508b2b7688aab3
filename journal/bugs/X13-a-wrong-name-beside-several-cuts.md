# X13: In two simulated jobs, an error names a rank that is not to blame

**State:** mended.

**Found by.** The simulator's campaign of 104,000 new seeds, at `55962ea`.

**How it showed.** In seed 71001946, seven servers meet two cuts, a pause and three faulty links. One failure is put down to rank 0, which had been cut off, and the judge rules that it was not the cause. Seed 71304766 names a wrong rank too.

**Cause.** Each was a near tie between a guilty rank and a healthy one.

- In the first, rank 5's link lost all large frames. Two other links had healed, but were still judged faulty. Every verdict counted for the whole deadline, so the three were equal, and the first report was rank 0's.
- In the second, rank 5 was deaf and ranks 3 and 6 were paused. Those were three of rank 1's four targets, so its sound NIC seemed unreachable, and for 2 ms longer than rank 5's. That three other servers had found rank 5 silent added nothing.

**Fix.** A verdict that is older than the calls in question counts for an eighth less (`self_test.rs`). A rank's own stall counts for an eighth more if over two servers have found it silent (`reports.rs`).

**Test.** `lab/sim/tests/known_failures.rs`, `a_near_tie_is_not_settled_against_a_healthy_rank`.

**Cost.** None.
