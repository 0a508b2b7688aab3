# X7206: A rollback writes to memory that it should leave alone

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked `039adaa1`.

**How it showed.** A buffer that had been pointed at a weight had its old value written over that weight, with no error. Frozen weights in a file that was mapped for reading crashed the process.

**Cause.** Only parameters were given their old memory back, and every tensor was written to, changed or not.

**Fix.** Every tensor gets its memory back, and is written to only if its bits differ.

**Test.** `python/tests/test_train_attributes.py`, `test_a_rollback_writes_to_no_weight_through_a_buffer` and `test_a_rollback_writes_to_no_file_that_is_mapped_for_reading`.

**Cost.** A rollback digests every tensor and its copy.
