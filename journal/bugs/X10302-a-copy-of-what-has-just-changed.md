# X10302: A copy keeps a replacement's value of what was first changed just before it

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked the fix of [X9517](X9517-a-copy-made-between-calls.md).

**How it showed.** After the first call, the script set the model's temperature from its validation loss, and copied the model for a teacher in `also`. A rank was killed in a step of the second call. Its replacement's model got the job's temperature, but its teacher kept the one that it had worked out from later weights. All ended with other weights, and no error.

**Cause.** A copy's attribute counts as changed if that name has changed in a module of its class. `Marks.scan` judges new modules before it has noted the changes of the same scan, so a first change between the same two calls is missed, and the copy's value is in no record.

**Fix.** The scan first finds what has changed in the modules that it knows, and judges the new ones by that too.

**Test.** `python/tests/test_train_between_calls.py`, `test_a_copy_has_the_jobs_value_of_what_was_first_changed_just_before_it`.

**Cost.** One more pass over the attributes, when a call begins with a new module. The copy's attribute is recorded.
