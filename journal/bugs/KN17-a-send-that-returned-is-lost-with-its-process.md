# KN17: A send that has returned is lost with its process

**State:** open.

**Found by.** A reading of the documented limits.

**How it showed.** A rank sent 64 MiB to a paused one, and was killed. The receive raised `StepFailed`. In Rust, dropping the last communicator only logs such a loss.

**Cause.** A send returns once its message is copied. `flush` and `close` are what confirm it, and a drop has no way to return an error.

**Fix.** None was kept. Python's sends were made to wait for the receiver's process, as PyTorch's do. Twelve of the 13 tests of messages passed, and the one that sends to a paused rank failed, since the documents promise that such a send returns at once. A send cannot both do that and outlive its machine. The receiver is always told.

**Test.** `python/tests/test_limits.py`, `test_a_message_outlives_a_sender_that_is_killed_before_a_flush`, which is expected to fail.

**Cost.** None.
