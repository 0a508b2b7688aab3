# CB1: A dying rank's handler is summed with a peer's step

**State:** mended.

**Found by.** The testing of the fixes for the clients' exits, which caused it.

**How it showed.** A rank died of an exception, and its earlier `atexit` handler's all-reduce was added to the other's step. A slow handler also hid the crash until the deadline.

**Cause.** PY10's fix left the job only after all handlers.

**Fix.** After an uncaught exception it is left at once, as before. No handler can see the status of `sys.exit`, so a program that catches its own error and exits is believed (KN4).

**Test.** `python/tests/test_exits.py`, `test_after_an_exception_its_call_runs_with_no_peers_step`.

**Cost.** After an exception, an earlier handler still finds the job closed.
