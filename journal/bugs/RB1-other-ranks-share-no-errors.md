# RB1: Two jobs in which a process has different ranks share no errors

**State:** mended.

**Found by.** The testing of the record of errors.

**How it showed.** Two jobs had one launch and key, and ports of their own. After a pause in one, the other summed steps 5 and 6.

**Cause.** They were taken for two ranks of one job.

**Fix.** Ranks of one job must also have its port and store.

**Test.** `python/tests/test_errors.py`, `test_and_a_job_of_the_same_launch_in_which_the_process_has_another_rank`, which was not run on the old code.

**Cost.** None.
