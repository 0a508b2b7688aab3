# TE7: A stream shuffles its shards twice

**State:** mended.

**Found by.** The testing of the fixes for `train`.

**How it showed.** Its `__iter__` shuffled in place and returned an iterator. One kill gave other bits and status 0.

**Cause.** TD7's fix opened the stream twice.

**Fix.** It is opened once, at the earlier state and from the first generators.

**Test.** `td7_te7_` in `python/tests/test_train_loaders.py`.

**Cost.** None.
