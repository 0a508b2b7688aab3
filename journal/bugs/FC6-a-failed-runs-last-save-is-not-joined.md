# FC6: A run that fails of a lost host leaves plain PyTorch the old save

**State:** mended.

**Found by.** A tester, who had been asked to break the rules for [last copies](../last-copies.md) and [descent](../descent.md).

**How it showed.** A run with no spare lost a host, and exited with 1. `dcp.load` gave step 1 for 10, though all pieces were in the folder.

**Cause.** An exit for want of a quorum did not count as the run's end.

**Fix.** It does if the run has no spare, and so needs this launcher.

**Test.** `test_fc6_` in `python/tests/test_run_rescues.py`.

**Cost.** If that launcher was only cut off, and has been replaced, it may make the next job's first save fail.
