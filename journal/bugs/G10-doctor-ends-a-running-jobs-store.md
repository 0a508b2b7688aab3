# G10: `doctor` ends the store of a running job

**State:** mended.

**Found by.** The testing of the operator's tools.

**How it showed.** A job had shrunk without its master. `doctor` ran there with its key and port, and the store exited under the job.

**Cause.** A launch's last rank ended the store, whoever else used it.

**Fix.** It does so only if no other launch is listed. Otherwise the store ends when it has no clients.

**Test.** `python/tests/test_starts.py`, `test_a_short_job_does_not_end_the_store_of_one_that_has_no_rank_on_the_master`.

**Cost.** A store that has served two launches stays about 2 s longer.
