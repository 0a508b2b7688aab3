# X5901: A recovery that times out on some ranks leaves the next call with the last failure's cause

**State:** open. The name is wrong; the outcome and the step are right.

**How it showed.** In the cuts of [X5303](X5303-a-cut-in-a-recovery-names-a-healthy-rank.md), with a join timeout as short as the deadline. A pause of rank 5 fails step 0. Server 0 is cut off just as it sees the recovery commit, and makes step 1.
The others' joins time out before the cut heals. Of 240 such cuts, 197 put step 1 down to rank 5, which was well by then. In 13 more the error said, truly but to no use, that a rank of server 1 had stopped waiting for the others to join, and one gave both causes.

**Cause.** From the code, and not traced: the others end the epoch as one whose join was never seen to commit. Its close has no start, so `Causes::of` passes over it to the close before. Server 0 is told that close, and does the same.
They cannot tell its call from one that was refused after step 0, which should have step 0's cause.

**Fix.** None was built. If server 0 went by the start that it knows, it would give another cause than the rest. The next join would have to tell all of them that the epoch had begun, which changes the protocol.

**Test.** `crates/engine/tests/job/recoveries.rs`, `known_issue_a_recovery_that_times_out_on_the_others_leaves_the_last_cause`.

**Cost.** None.
