# X7003: Thousands of receives into strided tensors never end

**State:** mended.

**Found by.** An independent tester of the Python clients.

**How it showed.** 3,000 `irecv`s into tensors that were not contiguous did not finish in 30 s. Contiguous ones took 1.4 s.

**Cause.** Each has a thread that waits to copy its result. Every waiting thread woke each 50 ms to run signal handlers, which only the main thread can, and each wake takes the interpreter's lock.

**Fix.** The backend's own threads sleep until their calls end.

**Test.** `python/tests/test_torch_waits.py`, `test_the_threads_of_receives_that_wait_do_not_keep_waking`.

**Cost.** None. Such a receive still has a thread.
