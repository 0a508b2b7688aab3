# TR4: A failing script with a dated log is restarted for ever

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** A script always raised in step 12. Under `--max-restarts 2` it was still being restarted in its twelfth job.

**Cause.** Each job missed the snapshot, went back to `start` and committed one of its first step. Any snapshot began the count again.

**Fix.** Ranks say when they pass a snapshot over, and then only one that is further than any earlier job's counts. At first that held for every job, but an older test showed that a run whose snapshot was lost must count its new ones.

**Test.** `test_tr4_` in `python/tests/test_run_progress.py`.

**Cost.** A job that has passed a snapshot over, and fails before it is as far as the run has been, counts as a failure in a row.
