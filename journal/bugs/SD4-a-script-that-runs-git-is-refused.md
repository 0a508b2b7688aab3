# SD4 and SE6: Lightning's launcher is refused if the script has run `git`

**State:** mended.

**Found by.** A fourth testing of starts.

**How it showed.** With one task a node and two devices, the job did not start. `7c2265bb` started it.

**Cause.** The child has the script's whole path, so its parent passed for a wrapper that had run more programs than rank 0's.

**Fix.** In a job with more ranks than tasks, an ancestor that runs the same script with the same interpreter and arguments is no wrapper. At first any argument with the script's name would do. The testing of the fixes of starts found that a sweep's driver then slipped a trial (SE6).

**Test.** `python/tests/test_identity_sweeps.py`, `test_or_run_its_own_script_again_as_lightning_does_after_any_other_program`, and the test after it.

**Cost.** None.
