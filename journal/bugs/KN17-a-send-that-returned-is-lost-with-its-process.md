# KN17: A send that has returned is lost with its process

**State:** impossible for a process that is killed. A Rust process that exits with status 0 is mended.

**Found by.** A reading of the documented limits.

**How it showed.** A rank sent 64 MiB and was killed, or called `process::exit(0)`. The receive raised `StepFailed`.

**Cause.** A send returns once its message is copied. `flush` and `close` are what confirm it.

**Fix.** An exit with status 0 flushes, as Python's does. The first version had no bound, and hung a process whose engine was stuck.

For a kill, cut the sender's host off, send, and take its power away. No byte has left it, so only a send that waits could be safe, and the documents promise that one returns at once. Python's sends were once made to wait, and the test of that promise failed. The receiver is always told.

**Test.** `crates/graywire/tests/errors.rs`, `a_message_outlives_a_sender_that_exits_without_a_close`. `python/tests/test_limits.py`, `test_a_message_outlives_a_sender_that_is_killed_before_a_flush`, is expected to fail.

**Cost.** Such an exit may take a deadline, if a receiver is silent.
