# V3: One rank shrinks the job by an old vote, and the majority is left out (lost job)

**State:** mended.

**Found by.** The testing of outcomes, shrinks and messages, at 7c2265bb.

**How it showed.** Two ranks of five tried a shrink, and timed out. 100 steps later one asked alone, and got it, so the majority was left out.

**Cause.** The joined communicator was kept for a retry, for good.

**Fix.** A member leaves it once it is told of any other join of that origin.

**Test.** `crates/engine/tests/job/impasses.rs`, `a_shrink_that_had_failed_needs_all_its_members_again_after_a_resync`.

**Cost.** None.
