# Z3202: Work that is queued on the GPU after a call can hold that call up

**State:** open.

**How it shows.** An asynchronous all-reduce is followed by 3 s of work on the caller's stream. On an H200 its `wait()` returned only after that work, if the tensor was strided or `CUDA_DEVICE_MAX_CONNECTIONS` was 1.
A contiguous tensor with 8 connections was not held up.

**Likely cause.** Not traced. With one connection, Graywire's own streams share a hardware queue with the caller's. A strided copy needs a kernel and a temporary, and the first load of that kernel or that allocation may wait for the device.
A run with `CUDA_MODULE_LOADING=EAGER` would tell those two apart.

**Test.** Three cases of `test_later_work_on_the_callers_stream_does_not_hold_up_a_call` in `python/tests/test_cuda_stalls.py`. They need a GPU, and fail there.

**Cost.** The call does not overlap that work, and the work's time counts against the call's deadline.
