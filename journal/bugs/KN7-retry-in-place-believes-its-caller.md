# KN7: `retry_in_place` believes its caller

**State:** impossible.

**Found by.** A reading of the documented limits.

**How it showed.** A program that has set it repeats more than the call that failed, and different steps are summed.

**Cause.** The setting is the caller's word that it does not.

**Fix.** None is possible, by [KN4](KN4-a-step-is-repeated-after-the-programs-own-exception.md)'s argument: after an error, to repeat an earlier call looks just like skipping the failed one, which the setting allows. To refuse both is the default. The labels by updates that were tried there would catch only a repeat that has lost an update.

**Test.** `python/tests/test_limits.py`, `test_a_rank_that_goes_back_unsaid_is_not_summed_with_the_next_step`, which is expected to fail without labels, and passes with them.

**Cost.** None.
