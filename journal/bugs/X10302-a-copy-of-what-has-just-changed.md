# X10302: A copy keeps a replacement's value of what was first changed just before it

**State:** open.

**Found by.** An independent tester of the Python clients, who attacked the fix of [X9517](X9517-a-copy-made-between-calls.md).

**How it showed.** After the first call, the script set the model's temperature from its validation loss, and copied the model for a teacher in `also`. A rank was killed in a step of the second call. Its replacement's model got the job's temperature, but its teacher kept the one that it had worked out from later weights. All ended with other weights, and no error.

**Cause.** A copy's attribute counts as changed if that name has changed in a module of its class. `Marks.scan` judges new modules before it has noted the changes of the same scan, so a first change between the same two calls is missed, and the copy's value is in no record.

**Why it is open.** It was found after the last change to the code. The scan could note the known modules' changes first. Keep such a value in a persistent buffer.

**Test.** `python/tests/test_train_known_issues.py`, `test_known_issue_a_copy_has_the_jobs_value_of_what_was_first_changed_just_before_it`, which is expected to fail.
