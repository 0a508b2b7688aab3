# SB14: A rank that gave up vouches for its launcher

**State:** mended.

**Found by.** A third testing of starts.

**How it showed.** A second `srun` had a running job's launch. Its ranks came one by one, and the last was summed with that job.

**Cause.** The count of a process that had been refused still stood as its rank's latest.

**Fix.** Where a rank has had a process that does not fit, its latest must also say that it has seen all the others fit.

**Test.** `python/tests/test_identity_names.py`, `test_a_rank_that_has_given_up_lets_no_other_of_its_step_into_a_running_job`.

**Cost.** One claim for a replacement.
