# X6108: Under `TORCH_DISTRIBUTED_DEBUG=DETAIL`, `train` refuses Graywire's own group

**State:** mended.

**Found by.** An independent tester of the Python clients.

**How it showed.** `train` and `communicator` raised that the group was not made with this backend. With `GRAYWIRE_STORE`, `init_process_group` hung.

**Cause.** From 2.16 PyTorch puts a wrapper around the backend, which compares the ranks' calls over a group of Gloo's. That group needs PyTorch's store, does not outlive a rank, and admits no replacement, so to look inside the wrapper would not have been enough.

**Fix.** Graywire's backend is left unwrapped, as it is before 2.16. It compares the ranks' calls itself.

**Test.** `python/tests/test_train.py`, `test_pytorchs_most_detailed_debugging_changes_nothing`.

**Cost.** The backend wraps one more of PyTorch's functions. Tensors that differ in shape but not in size are not reported, as the wrapper would have.
