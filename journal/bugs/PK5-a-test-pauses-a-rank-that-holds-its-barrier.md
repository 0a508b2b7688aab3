# PK5: A test pauses a rank that holds its barrier's lock

**State:** open. It is probably a fault of the test alone.

**Found by.** The Python suite on PyTorch 2.8 and Python 3.11, at `34a496db`, on a busy machine. The other 1,280 tests that ran passed.

**How it showed.** `test_an_old_quorums_receive_has_ended_` in `python/tests/test_skipped_calls.py` failed with "rank 0 hangs". It then passed five times alone.

**Cause.** Probably this: the test stops rank 2 as soon as it has itself left a `multiprocessing.Barrier`. Each party takes the barrier's lock again to leave, so if rank 2 is stopped while it holds that, rank 0 never leaves. The same lines with no Graywire hung 16 times in 600. The failed run left no stack.

**Fix.** None yet. The ranks could each release a semaphore, which has no lock, and the test acquire it three times. Other tests that signal a rank just after a barrier should be read for the same race.

**Test.** That one.

**Cost.** None.
