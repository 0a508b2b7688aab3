# X2102: A signal handler that interrupts a CUDA copy runs on the side stream

**State:** mended.

**How it showed.** It was found by reading. A handler's kernels and calls would not follow the caller's stream, so a call could read its input before that was computed.
An exception in the right place would leave the caller's thread on the side stream for good.

**Cause.** The stream and the device were changed by PyTorch's context managers, which are written in Python.

**Fix.** The change of stream, the copies and the change back are one loop that runs no Python. Modes such as `torch.set_default_device`'s are off meanwhile.

**Test.** `python/tests/test_gpu_waits.py`, `test_a_signal_handler_never_finds_or_leaves_its_thread_on_the_side_stream`. On an H200, at `dc44c44`, this passed too:
`python/tests/test_cuda.py`, `test_a_signal_handler_finds_the_callers_stream`, which needs a GPU.

**Cost.** It calls three private functions of PyTorch's, which are the same in 2.8 and 2.16.
