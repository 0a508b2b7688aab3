# GP2: `torch.cuda.synchronize()` does not cover an asynchronous call

**State:** partly mended. PyTorch's own functions cover it, and another library's `cudaDeviceSynchronize` does not.

**Found by.** Reading the backend beside `ProcessGroupNCCL`.

**How it showed.** Code that synchronizes the device in place of `wait()` is right under NCCL. Here it read unreduced values, with no error.

**Cause.** NCCL's call is a kernel. Graywire's is on no stream.

**Fix.** [The host waits inside PyTorch's `synchronize`](../covering-synchronize.md), and raises the error of a call that has failed.

**What is left.** That entry has the attempt at the rest, a gate on the device, which deadlocked on an H200. `cudaDeviceSynchronize` waits only for work on the device, so without a gate the call must either have ended before
it returns to the program, or that function must be intercepted. The first hangs sound programs: a rank that starts an `irecv` before its `isend` never comes to the send. The second could be done by a callback of CUPTI's.
That has not been tried, since it needs a GPU. It would compete with profilers for CUPTI, and could not raise a failed call's error.

**Test.** `python/tests/test_gpu_synchronize.py` with a stand-in, and `test_cuda_synchronize.py` with a GPU.

**Cost.** `synchronize` can raise, and waits for a receive that was posted ahead.
