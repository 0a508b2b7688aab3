# X10307: A death between calls ends a job that makes a new teacher for each

**State:** open. It came with the fix of [X9517](X9517-a-copy-made-between-calls.md), before which such a job could end with other weights.

**Found by.** An independent tester of the Python clients, who killed ranks at random points of a script with five epochs.

**How it showed.** Each call had a new copy of the model in `also`. `after_step` lowered the model's temperature, and the forward pass noted a number of each rank's own. A rank was killed between the second call and the third. Its replacement logged a `KeyError`, and all raised that its model was not its peer's, which was not the cause.

**Cause.** The record still tells of the last teacher. `Attributes.take` leaves that one's marks out of `recorded`, but not its values out of `recorded_values`, and looks a key of the second up in the first. Values are recorded only while the ranks' attributes differ, so a model with nothing of each rank's own is spared.

**Why it is open.** It was found after the last change to the code. Those values could be left out too. Keep one teacher, and load the model's state into it in `after_step`.

**Test.** `python/tests/test_train_known_issues.py`, `test_known_issue_a_rank_may_die_between_calls_that_each_have_a_new_teacher`, which is expected to fail.
