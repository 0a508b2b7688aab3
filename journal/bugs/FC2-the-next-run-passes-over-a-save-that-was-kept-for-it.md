# FC2: The next run passes over a save that was kept for it

**State:** mended.

**Found by.** A tester, who had been asked to break the rules for [last copies](../last-copies.md) and [descent](../descent.md).

**How it showed.** A full disk ended an unnamed run, whose launchers kept their copies. The same command then loaded step 1 for 10, and saved over it.

**Cause.** A launcher dropped any error in writing an earlier run's pieces, and reported that it owed nothing.

**Fix.** It tries those again as it does its own, and owes them until they are written. Only a folder that it does not see is left out.

**Test.** `test_fc2_` in `python/tests/test_run_rescues.py`.

**Cost.** A host with such pieces is not drained until they are written. A `Reader` that lacks a piece waits for them too, though they may be of another folder.
