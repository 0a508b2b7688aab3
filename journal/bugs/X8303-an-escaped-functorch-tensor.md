# X8303: A tensor that has escaped from `vmap` ends the training

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked the fix of [X7201](X7201-a-rollback-leaves-its-flag-behind.md).

**How it showed.** A module that kept its output, and was run under `vmap` or `jacrev`, made `train` raise, even with no fault.

**Cause.** The snapshot copied that tensor, which can no longer be read.

**Fix.** Such a tensor is not taken for data.

**Test.** `python/tests/test_train_attributes.py`, `test_a_tensor_that_has_escaped_from_vmap_is_left_alone`.

**Cost.** None.
