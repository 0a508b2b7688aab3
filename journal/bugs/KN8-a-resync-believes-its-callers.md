# KN8, BU4: A resync believes its callers

**State:** impossible. That is so for false steps. The form with no step is mended.

**Found by.** A reading of the documented limits.

**How it showed.** Ranks that give one step from different places have those places summed. Ranks that repeat all of several overlapping calls sum the committed ones twice.
Seed 790 of `program_fuzz.rs` showed another form. In a loop that skipped failed steps, one rank answered by `recover` and the other by a resync with no step. The first had one more error, skipped one more step, and then gave no step either.

**Cause.** The step is all that Graywire knows of a caller's place.

**Fix.** None is possible for the first two, by [KN4](KN4-a-step-is-repeated-after-the-programs-own-exception.md)'s argument. A constant step cannot be refused, since `train` and other right programs give one and agree afterwards. A second sum of a buffer is a right call too.
The third makes the same calls as a right loop that repeats its step, so both are now refused: a caller that has recovered and called again, with no success since, must give a step. `program_fuzz.rs` now draws that form.

**Test.** `python/tests/test_limits.py`, `test_a_rank_that_goes_back_unsaid_is_not_summed_with_the_next_step`, which is expected to fail without labels, and passes with them.

**Cost.** A right loop of that form must give its step.
