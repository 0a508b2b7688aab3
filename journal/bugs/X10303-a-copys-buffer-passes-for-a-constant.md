# X10303: A copy keeps a replacement's value of a buffer that is not persistent

**State:** open.

**Found by.** An independent tester of the Python clients, who attacked the fix of [X9517](X9517-a-copy-made-between-calls.md).

**How it showed.** `after_step` lowered a temperature in a buffer with `persistent=False`. After the first call, the script copied the model for a teacher in `also`. A rank was killed in a step of the second call, and its replacement's teacher kept the later temperature with which it had been copied. All ended with other weights, and no error. With a persistent buffer they are right.

**Cause.** `History.constants` takes such a buffer for a constant if it is as it was when `train` first met its module, which in a frozen copy it always is. `Replica._load` leaves each rank its own constants, while `Attributes.take` expects the buffer to come with the peer's state. Nothing compares the result with the digest in the record.

**Why it is open.** It was found after the last change to the code. A buffer that differs from its rank's recorded digest, in a module that was made between calls, could be taken from a peer or count as lost. Make the buffer persistent.

**Test.** `python/tests/test_train_known_issues.py`, `test_known_issue_a_copy_has_the_jobs_value_of_a_buffer_that_is_in_no_checkpoint`, which is expected to fail.
