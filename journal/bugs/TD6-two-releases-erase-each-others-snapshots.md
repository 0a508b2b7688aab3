# TD6: Two releases erase each other's snapshots

**State:** mended.

**Found by.** The testing of `train` and the launcher, on `f1905124`.

**How it showed.** One user ran `7c2265bb` and a later build on one host. Whichever entered `train` erased the other's unnamed snapshots.

**Cause.** The two mark a directory as used in different ways.

**Fix.** The watcher also holds the older lock, and a directory with no users' files is erased only if nobody holds that.

**Test.** `test_td6_` in `python/tests/test_snapshot_format.py`.

**Cost.** None.
