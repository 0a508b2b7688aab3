# TA1: The twin fills `build`'s cache

**State:** mended.

**Found by.** The testing of the mended `train`.

**How it showed.** A `build` that caches something random ended with other bits, with no fault. `5ae74cca` brought that in.

**Cause.** The second build trained, and it drew less than the first.

**Fix.** The second trains only if its state, constants and generators are the first's. Otherwise the first does.

**Test.** `test_ta1_a_build_that_fills_a_cache_is_trained_as_it_first_ran` in `test_train_sound.py`.

**Cost.** Both builds are in memory for a moment, so a large one is built only once.
