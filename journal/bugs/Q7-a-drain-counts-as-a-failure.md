# Q7: A drain under `--max-restarts 0` ends the run

**State:** mended.

**Found by.** The testing of the launcher, on `7c2265bb`.

**How it showed.** Every launcher exited with 1.

**Cause.** A drain counted as a failure.

**Fix.** It does not.

**Test.** `test_drains_go_one_at_a_time_keep_the_quorum_and_are_no_failures`, in `test_run_plans.py`.

**Cost.** None is known.
