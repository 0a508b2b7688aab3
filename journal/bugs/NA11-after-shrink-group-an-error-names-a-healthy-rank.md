# NA11: After `shrink_group`, an error's rank is a healthy process's number

**State:** open.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** Ranks answered each exit by `dist.shrink_group([error.rank])`. At the second, the error said 3 for the process that had become rank 2. A healthy rank was left out, and no step followed.

**Cause.** PyTorch numbers the default group anew after a shrink, but the error has the rank in the first job.

**Fix.** None has been tried yet. The backend could map it through the default group's members.

**Test.** Expected to fail: `audit/repros/calls/NA11-after-shrink-group-an-error-names-a-healthy-rank.py`.
