# TD9: A worker that is killed during a snapshot ends the run

**State:** mended.

**Found by.** The testing of `train` and the launcher, on `f1905124`.

**How it showed.** Once, a loader's worker was killed and the run ended as refused. Fifteen aimed kills did not repeat it.

**Cause.** PyTorch raises from its handler of SIGCHLD, and a snapshot took any error for state that cannot be saved.

**Fix.** That error is raised as it is, so the launcher starts the job again.

**Test.** `test_td9_` in `python/tests/test_train_checkpoints.py`.

**Cost.** None.
