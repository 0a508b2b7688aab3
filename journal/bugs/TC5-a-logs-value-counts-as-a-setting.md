# TC5: A log's value counts as a setting

**State:** by design. A printed step must be in `ignore`.

**Found by.** The testing of the mended `train`.

**How it showed.** A checkpoint's `step` that was only printed, a deadline, and a folder that was compared with `None` each cost a restart its snapshot. The fix of J1 had caused this.

**Cause.** The first had the name of `optimizer.step`. The others guarded blocks that were not understood.

**Fix.** A name that is called stands only for code. A time that is counted from a clock, and a test for `None`, do not count.

[All that a step can reach must now match](../three-rules-of-recovery.md#a-snapshot-is-a-cache-and-misses-on-any-doubt), but for a deadline or a dated folder, so a printed step misses again until `ignore` names it.

**Test.** `test_tc5_` in `python/tests/test_snapshot_trials.py`.

**Cost.** None.
