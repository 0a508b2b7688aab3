# TC11: A stream with no `state_dict` that changes declared state is refused

**State:** mended.

**Found by.** The testing of the mended `train`.

**How it showed.** It drew from a declared generator, or counted in a declared record.

**Cause.** A load reads the stream again after those have been loaded.

**Fix.** A declared generator that a loader can reach is noted like a sampler's own. Whatever else the stream writes as it is read again is taken back.

**Test.** `tc11_` in `python/tests/test_train_loaders.py`.

**Cost.** None.
