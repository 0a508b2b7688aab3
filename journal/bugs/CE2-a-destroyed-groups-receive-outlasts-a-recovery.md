# CE2: A destroyed subgroup's receive outlasts a recovery

**State:** mended.

**Found by.** A lead from the testing of the record of errors.

**How it showed.** An `irecv` was still open after `destroy_process_group(group)` and `graywire.torch.recover`. A message that was on its way could then have written to a tensor that the caller used again. No such write was seen.

**Cause.** A recovery ended the calls of the groups that had not been destroyed.

**Fix.** It also ends the messages of destroyed subgroups. With no recovery such a receive still takes its message until its timeout. The same script does that on Gloo, and its `wait` succeeds, so that stays.

**Test.** `python/tests/test_errors.py`, `test_a_recovery_ends_the_receives_of_a_group_that_was_destroyed`.

**Cost.** A destroyed subgroup that has had messages keeps its communicator for one timeout.
