# PK5: A test pauses a rank that holds its barrier's lock

**State:** mended. It was a fault of the test alone.

**Found by.** The Python suite on PyTorch 2.8 and Python 3.11, at `34a496db`, on a busy machine. The other 1,280 tests that ran passed.

**How it showed.** `test_an_old_quorums_receive_has_ended_` in `python/tests/test_skipped_calls.py` failed with "rank 0 hangs". It then passed five times alone.

**Cause.** The test stops rank 2 as soon as it has itself left a `multiprocessing.Barrier`. Each party takes the barrier's lock again to leave, so if rank 2 is stopped while it holds that, rank 0 never leaves.
The same lines with no Graywire hung 16 times in 600, and on another day 12 times. The failed run left no stack, so that it hung in this way is an inference.

**Fix.** `fork.Barrier` and `fork.Event` are now those of `python/tests/forking.py`, in which a process that waits only reads shared memory. With them the same lines hung 0 times in 600.
Semaphores would have mended this test, but not the next one to be written so. Of the 21 places where a signal closely follows a barrier, 19 are a rank's own `SIGKILL`, which is safe. One more, in `test_failures.py`, stops ranks that are not at the barrier.
A rank that hangs now also prints its stacks.

**Test.** `python/tests/test_forking.py`.

**Cost.** A waiter looks every 0.5 ms.
