# X9203: An interrupted `resync` may take effect with no fence

**State:** mended.

**Found by.** An independent tester of the core's promises, with real processes.

**How it showed.** A signal came 10 ms before the last rank did. `resync` raised the handler's exception and `comm.failure` was `None`, but it had committed. The next receive gave the second message in place of the first.

**Cause.** A waiting thread looks for signals every 50 ms. One that was pending when the resync ended raised on the return to Python, and the engine took the caller to have been told.

**Fix.** If any exception leaves `resync`, the request is ended. If it has succeeded, the rank is left as one whose resync timed out and took effect all the same (`miss_resync`): it is fenced, and its streams are broken, until the next.

**Test.** `python/tests/test_signals.py`, `test_a_resync_that_is_interrupted_at_any_point_fences_or_has_no_effect` and `test_a_signal_that_is_pending_as_a_resync_ends_fences`.

**Cost.** All ranks must then resync once more.
