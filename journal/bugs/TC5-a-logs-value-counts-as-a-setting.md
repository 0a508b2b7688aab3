# TC5: A log's value counts as a setting

**State:** mended.

**Found by.** The testing of the mended `train`.

**How it showed.** A checkpoint's `step` that was only printed, a deadline, and a folder that was compared with `None` each cost a restart its snapshot. The fix of J1 had caused this.

**Cause.** The first had the name of `optimizer.step`. The others guarded blocks that were not understood.

**Fix.** A name that is called stands only for code. A time that is counted from a clock, and a test for `None`, do not count.

**Test.** `test_tc5_` in `python/tests/test_snapshot_trials.py`.

**Cost.** The analysis goes by names, so more such cases are likely.
