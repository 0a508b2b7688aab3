# PY9: A sparse tensor in open calls of two groups is not refused

**State:** mended.

**Found by.** The testing of the Python client and the PyTorch backend.

**How it showed.** Ranks got 11, 1010, 1100 and 1010 for a sum of 1111, all as OK.

**Cause.** Its three calls are described late, and had no target when overlaps were checked.

**Fix.** Each reserves the tensor from the start. The result gives it new memory, so the tensor's own address stands for it.

**Test.** `test_a_sparse_tensor_is_in_open_calls_of_one_group_only`.

**Cost.** None.
