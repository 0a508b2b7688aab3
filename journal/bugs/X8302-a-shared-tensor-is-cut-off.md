# X8302: A tensor that the script holds is replaced by a copy

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked the fix of [X7201](X7201-a-rollback-leaves-its-flag-behind.md).

**How it showed.** A temperature that the script filled in place stayed frozen on a replacement, with no error.

**Cause.** The hand-over bound the attribute to a new tensor.

**Fix.** If the peer still has its first tensor, the taker's is written to in place.

**Test.** `python/tests/test_train_attributes.py`, `test_what_the_script_sets_in_backward_outlives_a_recovery`.

**Cost.** None.
