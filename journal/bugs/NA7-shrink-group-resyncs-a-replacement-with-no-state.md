# NA7: `dist.shrink_group` resyncs a replacement that has no state

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** A host was lost while `recovering.py` copied the state to a replacement. The others shrank, `has_failed()` turned false, and the replacement's step 0 was summed with their step 42. It showed in 3 jobs of 3.

**Cause.** `shrink_group` tries a resync with no step. That passed, since the replacement had echoed the highest step, though it had yet to go there.

**Fix.** The resync after one that followed a mismatch needs a step. Nothing else shows that a copy of several calls has ended.

**Test.** `crates/engine/tests/job/histories.rs`, `the_next_resync_after_a_mismatch_needs_a_step_since_the_copy_may_be_unfinished`.

**Cost.** A job that has once had a mismatch must call `recover(step)` after its next `shrink_group` that follows an error.
