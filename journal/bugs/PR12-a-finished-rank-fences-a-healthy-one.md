# PR12: Ranks that have finished fence a healthy one

**State:** open.

**Found by.** The testing of the situations of public bug reports, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Needless failure.** B2, D63. Three hosts of one NIC lose 2% of their UDP. The ranks are forked by `multiprocessing`, make a last barrier, and return. One rank gets `Fenced` from the barrier that the others passed.
This is X1406's outcome, but nothing is killed.

- **Shown:** 2 of 2, at the 20th and the 54th job. At 5%, 3 jobs of 44; at 0.5%, the 63rd. With `destroy_process_group`: 0 of 312.
- **Cause,** inferred: such children end by `os._exit`, so `_leave` (`torch/_job.py`) never runs, and nobody is left to repeat a lost commit.
- **Fix:** register `_leave` with `multiprocessing.util.Finalize` too.

**Test.** `audit/repros/public/PR12-a-finished-rank-fences-a-healthy-one.py`.
