# GP6: A sum on the GPU spoils the capture of a graph

**State:** open.

**Found by.** The CUDA tests with `GRAYWIRE_GPU_MIB=1024`, on an H200 with PyTorch 2.11, at `9fe4f9d0`.

**How it showed.** A graph was captured while an asynchronous all-reduce was open, and `capture_end` raised `cudaErrorStreamCaptureInvalidated`. The same test passes with the default, which sums on the processor.

**Likely cause.** Not traced. A capture in the global mode forbids some calls on every thread. The backend's Python threads opt out with `cudaThreadExchangeStreamCaptureMode`, and the Rust threads that drive the kernel do not.

**Fix.** None, since none could be tried on a GPU. `torch.cuda.graph` synchronizes first, so no call is open in it.

**Test.** `test_a_graph_is_captured_while_a_call_is_open` in `python/tests/test_cuda_synchronize.py`, with that variable. It needs a GPU, and fails there.

**Cost.** None.
