# T21: A replacement's first call of `train` pairs with the survivors' second

**State:** mended.

**How it showed.** With one call an epoch, the survivors returned normally with 430.75 for 505.

**Cause.** The ranks exchanged only their count of steps.

**Fix.** They also say which call they are in (`_progress.py`). A replacement leaves the calls that the job has left, with the job's
weights. One that may have begun at a checkpoint counts its calls from elsewhere, so unless `steps` or its first weights show where it is,
all raise.

**Test.** `python/tests/test_train.py`, `test_a_replacement_skips_the_calls_that_the_job_has_left` and
`test_all_raise_if_it_is_unknown_which_call_a_replacement_is_in`.

**Cost.** A recovery and a broadcast of the model for each call that is skipped.
