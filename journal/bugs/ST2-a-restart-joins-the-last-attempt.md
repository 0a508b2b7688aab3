# ST2: On one node a restart joins the last attempt

**State:** mended.

**Found by.** The testing of starts.

**How it showed.** A worker handled `SIGTERM`, outlived its shell, and welcomed the next attempt's rank.

**Cause.** All rounds of a lone agent had one name.

**Fix.** Each attempt has its own, and its own records in the store.

**Test.** `python/tests/test_identity_agents.py`, `test_a_restart_is_a_new_job_though_a_worker_has_outlived_its_wrapper`.

**Cost.** None.
