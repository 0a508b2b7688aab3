# TB8, TB10: Some values are refused only at the fault

**State:** mended.

**Found by.** The testing of `train` with a fresh batch of scripts, on `4c32678a`.

**How it showed.** The gradient of an empty shard under FSDP2, an expanded buffer, an array of no dimensions, and a subclass of `list` with a count.

**Cause.** An empty shard had an address only before the load. The others were loaded as if they were the usual kind.

**Fix.** Each is loaded as what it is.

**Test.** `tb8_` and `tb10_` in `test_train_kinds.py`.

**Cost.** None.
