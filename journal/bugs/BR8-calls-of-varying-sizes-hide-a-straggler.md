# BR8: Calls of varying sizes hide a straggler

**State:** open.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** One server of three was 30% slow, and each step had an all-to-all of one of 41 sizes. After 600 steps `status` still called the job healthy. With a fixed size it named the server at step 41.

**Cause.** `crates/control/src/pace.rs` marks steps by the size that recurs least often. Here that makes one step of 41 or more real ones, and the marker keeps changing.

**Fix.** None has been tried yet. The marker could be chosen among sizes that recur at a steady interval.

**Test.** Expected to fail: `audit/repros/operations/BR8-calls-of-varying-sizes-hide-a-straggler.py`.
