# X9308: An asynchronous sparse sum takes a later label

**State:** mended.

**Found by.** An independent tester of the Python clients.

**How it showed.** Every rank began a sparse `all_reduce`, called `label` with the next step, and waited. The call failed with no fault, as the ranks seemed to disagree on its step.

**Cause.** A sparse sum is three calls. Each is described once the one before has ended, and read the label only then.

**Fix.** A lazy `Starter` serves one call, and notes the label when it is made.

**Test.** `python/tests/test_torch_extras.py`, `test_a_sparse_sum_keeps_the_label_that_it_was_made_with`.

**Cost.** None.
