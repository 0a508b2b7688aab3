# NB7: A separate job's error stops the main job, if it has the words of an old one

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** The main job's next call failed.

**Cause.** PyTorch keeps only the words of a future's error, and they named no job.

**Fix.** The errors of a separate job's futures name that job.

**Test.** `python/tests/test_left_groups.py`.

**Cost.** None.
