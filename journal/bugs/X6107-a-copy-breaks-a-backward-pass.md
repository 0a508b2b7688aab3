# X6107: A result that goes through a copy breaks a backward pass that works on Gloo

**State:** mended.

**Found by.** An independent tester of the Python clients.

**How it showed.** A `channels_last` weight was broadcast between the forward and the backward pass, and `backward` raised "modified by an inplace operation".

**Cause.** The result was copied into `tensor.detach()`, which shares autograd's count of the tensor's versions. Gloo, and Graywire's own path for flat tensors, write the memory and leave that count alone.

**Fix.** It is copied into `tensor.data`, which has a count of its own.

**Test.** `python/tests/test_torch_extras.py`, `test_a_result_that_goes_through_a_copy_leaves_a_backward_pass_alone`.

**Cost.** None.
