# X9306: A group that is made between two calls of `train` keeps every replacement out

**State:** mended.

**Found by.** An independent tester of the Python clients.

**How it showed.** After a kill in the second call, all ranks waited out the join timeout.

**Cause.** The survivors waited for the replacement in every group, and it could make that one only once the recovery had let it leave the first call.

**Fix.** Until a replacement is known to be in the job's call, only the default group is recovered. A second recovery then takes in the others.

**Test.** `python/tests/test_train_holders.py`, `test_a_replacement_may_make_a_group_after_a_call_that_it_skips`.

**Cost.** One more recovery for each replacement in a job with subgroups. A recovery's barriers are now all-reduces of two bytes.
