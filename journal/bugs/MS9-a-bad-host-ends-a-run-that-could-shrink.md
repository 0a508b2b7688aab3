# MS9: One bad host ends a run that could go on without it

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** A job of two hosts grew by a third whose rank always raised. That host was in all seven jobs that followed, and the run ended with 1.

**Cause.** A blamed host was kept whenever no spare could take its place.

**Fix.** After three failures in a row, or in the last restart, the job goes on without it if it may be that small. It does not grow by that launcher again. No other host is blamed in its place before that has been tried.

**Test.** `test_ms9_` and `test_a_script_that_fails_on_every_host_` in `python/tests/test_run_progress.py`.

**Cost.** A sound host that is blamed so stays out until its launcher is started again, or a lost host needs it. With `--max-restarts` below 2, which is the default outside `train`, the bad host still ends the run.
