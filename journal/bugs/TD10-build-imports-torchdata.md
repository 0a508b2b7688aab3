# TD10: A `build` that imports torchdata is refused

**State:** mended.

**Found by.** A run of `test_train_internals.py` by itself.

**How it showed.** Five sound scripts were refused with no fault. The whole suite hid it, since another file imports torchdata.

**Cause.** `build` was the first to import torchdata, so its first iterator noted nothing.

**Fix.** `train` imports torchdata before `build`, if it is installed.

**Test.** `test_td10_` in `python/tests/test_train_loaders.py`.

**Cost.** The import takes 9 ms.
