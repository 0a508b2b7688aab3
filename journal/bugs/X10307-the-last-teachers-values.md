# X10307: A death between calls ends a job that makes a new teacher for each

**State:** mended. It came with the fix of [X9517](X9517-a-copy-made-between-calls.md), before which such a job could end with other weights.

**Found by.** An independent tester of the Python clients, who killed ranks at random points of a script with five epochs.

**How it showed.** Each call had a new copy of the model in `also`. `after_step` lowered the model's temperature, and the forward pass noted a number of each rank's own. A rank was killed between the second call and the third. Its replacement logged a `KeyError`, and all raised that its model was not its peer's, which was not the cause.

**Cause.** The record still tells of the last teacher. `Attributes.take` leaves that one's marks out of `recorded`, but not its values out of `recorded_values`, and looks a key of the second up in the first. Values are recorded only while the ranks' attributes differ, so a model with nothing of each rank's own is spared.

**Fix.** A recorded value is used only if the record has a mark for it, and so never the last teacher's.

**Test.** `python/tests/test_train_between_calls.py`, `test_a_rank_may_die_between_calls_that_each_have_a_new_teacher`.

**Cost.** None in itself. Such a job is now treated as one with nothing of each rank's own was, so the mistaken error no longer hides what is left of [X10304](X10304-a-copy-gets-a-peers-statistics.md). With one survivor, the teacher's attribute may count as lost, and all raise.
