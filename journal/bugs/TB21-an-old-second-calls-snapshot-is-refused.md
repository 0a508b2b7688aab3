# TB21: A second call's snapshot from the last release is refused

**State:** mended.

**Found by.** The testing of `train` with a fresh batch of scripts, on `4c32678a`.

**How it showed.** A named run of `7c2265bb` that was killed in its second call could not be resumed.

**Cause.** Every record of version 1 was taken for a first call's.

**Fix.** Such a record keeps its call's number, and that call takes it.

**Test.** `test_a_later_calls_record_of_version_1_is_left_for_that_call` in `test_snapshot_trials.py`.

**Cost.** None.
