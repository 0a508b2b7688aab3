# QA3, QA7: A host that is done leaves while rank 0 still saves

**State:** mended.

**Found by.** The testing of the redesigned launcher, on `f9d14e79`.

**How it showed.** After 9 s alone it exited with 0 and erased a named run's last copy. Or it took the quorum with it, and rank 0 was killed at the join timeout.

**Cause.** It took the others' silence for the run's good end.

**Fix.** It waits out the join timeout, and does not then count the run as well. Ranks that have returned from `train` need no lease.

**Test.** `test_a_host_that_is_done_outwaits_an_outage_and_the_others_save_in_peace`, in `test_run_plans.py`.

**Cost.** A host that misses the run's end may stay for the join timeout.
