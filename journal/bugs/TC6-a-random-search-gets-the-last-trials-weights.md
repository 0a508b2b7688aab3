# TC6: A random search gets the last trial's weights

**State:** mended.

**Found by.** The testing of the mended `train`.

**How it showed.** A seeded generator picked a word, which a helper compared. The next trial loaded the finished one's snapshot. The fix of Q5 had caused this.

**Cause.** Any `randrange` counted as drawn, and a string was not followed into a call.

**Fix.** A generator of the script's own is drawn only if its seed is. Strings are followed into the script's functions.

**Test.** `test_tc6_` in `python/tests/test_snapshot_trials.py`.

**Cost.** None.
