# GP2: `torch.cuda.synchronize()` does not cover an asynchronous call

**State:** partly mended. PyTorch's own functions cover it, and another library's `cudaDeviceSynchronize` does not.

**Found by.** Reading the backend beside `ProcessGroupNCCL`.

**How it showed.** Code that synchronizes the device in place of `wait()` is right under NCCL. Here it read unreduced values, with no error.

**Cause.** NCCL's call is a kernel. Graywire's is on no stream.

**Fix.** [The host waits inside PyTorch's `synchronize`](../covering-synchronize.md), and raises the error of a call that has failed.

**Test.** `python/tests/test_gpu_synchronize.py` with a stand-in, and `test_cuda_synchronize.py` with a GPU.

**Cost.** `synchronize` can raise, and waits for a receive that was posted ahead.
