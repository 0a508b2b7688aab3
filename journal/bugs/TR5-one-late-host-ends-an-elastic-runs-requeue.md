# TR5: One late host ends an elastic run's requeue

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** A named run had three hosts under `--nnodes 2:3`. In its requeue one came 10 s late, so a job of two began, and was refused.

**Cause.** Launchers knew the run's size only from their own plans.

**Fix.** Each reports how many ranks made its host's snapshot, and the newest fixes the job's size, whether more hosts have come or fewer. The wait for them ends at `join_timeout`. Hosts that differ in their number of ranks get no such help.

**Test.** `test_tr5_` in `python/tests/test_run_progress.py`.

**Cost.** A snapshot that `train` will pass over fixes the size too, such as a finished run's on a host that was away.
