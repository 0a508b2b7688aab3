# UR5: With `datasets` preloaded, a rank gets another rank's rows

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** Two ranks of a host mapped a data set by a function that cannot be hashed. Both drew the same name for its cache, so rank 1 loaded rank 0's rows.

**Cause.** A fork seeded only PyTorch's and NumPy's global generators again, and `datasets` has one of its own.

**Fix.** Each fork seeds every `random.Random` that an import made with no seed. What else forks could not share is not preloaded, as [MS15](MS15-a-preloaded-lightning-takes-every-rank-for-rank-0.md) says.

**Test.** `python/tests/test_run_forks.py`, `test_what_forks_could_not_share_is_left_to_each_rank`.

**Cost.** None.
