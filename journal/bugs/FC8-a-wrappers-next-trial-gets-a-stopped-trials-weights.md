# FC8: A wrapper's later trial gets a stopped trial's weights

**State:** mended.

**Found by.** A tester, who had been asked to break the rules for [last copies](../last-copies.md) and [descent](../descent.md).

**How it showed.** A shell loop ran a process for each trial, and two stopped by `sys.exit(0)`. A host that had been away since the first came back in the third, which went on from the first one's snapshot.

**Cause.** A call's end left a note only if it returned, or if the same process made another call.

**Fix.** The program that finds an earlier call of its own attempt writes that note.

**Test.** `test_fc8_` in `python/tests/test_snapshot_descent.py`.

**Cost.** None.
