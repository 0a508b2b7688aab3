# SB2: A wrapper's directory is still missed

**State:** mended.

**Found by.** A third testing of starts.

**How it showed.** Two different `train.py`s were summed under `env -C`, `make -C`, and two kinds of wrapper in Python.

**Cause.** The real directory was dropped in case the program had gone there itself.

**Fix.** Python shows where a relative script or a module began, and that always counts. Any other directory counts as a variable does.

**Test.** `python/tests/test_identity_sweeps.py`, `test_trials_that_run_side_by_side_have_their_own_sums`.

**Cost.** None.
