# FC3: A run that its script names is never written out

**State:** mended.

**Found by.** A tester, who had been asked to break the rules for [last copies](../last-copies.md) and [descent](../descent.md).

**How it showed.** A script set `GRAYWIRE_RUN` itself, and ended well. The next run, on other hosts, loaded step 1 for 10.

**Cause.** The launcher worked out the name of the run's directory from its own environment.

**Fix.** Every directory that a rank has reported is the run's.

**Test.** `test_fc3_` in `python/tests/test_run_rescues.py`.

**Cost.** None. A launcher whose ranks have never run still knows only the name in its own environment.
