# TC8: A worker's generator is lost

**State:** mended.

**Found by.** The testing of the mended `train`.

**How it showed.** After a kill the bits differed, if it was in a slot, a default argument or a bound method.

**Cause.** The search followed none of those.

**Fix.** It follows them.

**Test.** `test_tc8_` in `test_train_loaders.py`, which was not run on the old code.

**Cost.** None.
