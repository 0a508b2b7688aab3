# X8308: A kept loss bars the hand-over of a counter

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked the fix of [X7201](X7201-a-rollback-leaves-its-flag-behind.md).

**How it showed.** A module with a count of steps and an auxiliary loss gave a replacement neither, and the weights differed with no error.

**Cause.** One changed attribute that is not plain bars all of a module's.

**Fix.** A tensor in a graph bars nothing, since each forward pass makes it afresh.

**Test.** `python/tests/test_train_attributes.py`, `test_what_a_forward_pass_makes_is_made_once_on_each_rank`.

**Cost.** None.
