# X6003: A blocking send or receive that times out in its own recovery leaves its stream whole

**State:** mended.

**Found by.** An independent tester of the core library.

**How it showed.** After a failed step, one rank was slow to recover. The other's `send` raised `TimedOut`, and its next was OK. The receiver got the second message in the place of the first, with no error.

**Cause.** A blocking transfer first recovers, if it must. That recovery's `TimedOut` came out of `send` or `receive` like their own, but the engine had never heard of the transfer.

**Fix.** It breaks the transfer's stream, by the new `break_stream`.

**Test.** `python/tests/test_messages.py`, `test_a_transfer_whose_recovery_times_out_breaks_its_stream`.

**Cost.** A caller that repeats such a transfer must now `resync` first, as after any other timeout.
