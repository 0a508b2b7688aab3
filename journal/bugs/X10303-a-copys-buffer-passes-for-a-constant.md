# X10303: A copy keeps a replacement's value of a buffer that is not persistent

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked the fix of [X9517](X9517-a-copy-made-between-calls.md).

**How it showed.** `after_step` lowered a temperature in a buffer with `persistent=False`. After the first call, the script copied the model for a teacher in `also`. A rank was killed in a step of the second call, and its replacement's teacher kept the later temperature with which it had been copied. All ended with other weights, and no error. With a persistent buffer they are right.

**Cause.** `History.constants` takes such a buffer for a constant if it is as it was when `train` first met its module, which in a frozen copy it always is. `Replica._load` leaves each rank its own constants, while `Attributes.take` expects the buffer to come with the peer's state. Nothing compares the result with the digest in the record.

**Fix.** Since the fix of [X10304](X10304-a-copy-gets-a-peers-statistics.md), such a buffer counts as changed. If its recorded digest is the peer's, `Replica._load` now takes the peer's value, even if it looks like a constant. What is left of X10304 holds for one that is each rank's own.

**Test.** `python/tests/test_train_between_calls.py`, `test_a_copy_has_the_jobs_value_of_a_buffer_that_is_in_no_checkpoint`.

**Cost.** None beyond that fix's.
