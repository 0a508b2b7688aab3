# Q6: A drain parks every rank for ever

**State:** mended.

**Found by.** The testing of the launcher, on `7c2265bb`.

**How it showed.** The spare died during a drain's last step, and no step followed.

**Cause.** The ranks' word that they had parked was dropped once there was no spare.

**Fix.** Parked ranks always get a new job.

**Test.** `test_parked_ranks_get_a_new_job_though_the_spare_has_gone`, in `test_run_plans.py`.

**Cost.** None is known.
