# T10: A callback that waits for a later future hangs for ever

**State:** mended.

**How it showed.** A DDP hook that joins two all-reduces never returned.

**Cause.** One thread completed both futures, and it was inside the first one's callback.

**Fix.** A watcher gives the queue to a fresh thread when a callback is idle for 50 ms, or busy for 2 s, and is not waiting for a call. A
thread for every callback would need no watcher, but hooks that make collective calls depend on their order.

**Test.** `python/tests/test_torch_waits.py`, `test_a_callback_may_wait_for_a_later_future_and_otherwise_keeps_its_turn`.

**Cost.** Such a callback waits 50 to 100 ms. One more thread for each group that uses futures.
