# X9512: A replacement's settings get the dead process's own fields

**State:** open.

**Found by.** An independent tester of the Python clients, who attacked the fix of [X8310](X8310-a-ranks-own-attribute-beside-a-buffer.md) and what followed it.

**How it showed.** The model held the script's arguments, with a temporary folder and a step that `after_step` set. A replacement was given the dead process's folder.

**Cause.** An attribute that has changed is handed over whole, and since [X8701](X8701-what-train-cannot-see.md) that includes such an object.

**Why it is open.** Only the fields that have changed on either rank should be written, which needs each field's first value. That was not built. Keep what changes apart from what is each process's own.

**Test.** `python/tests/test_train_known_issues.py`, `test_known_issue_a_replacement_keeps_its_own_process_id_in_settings_that_change`, which is expected to fail.
