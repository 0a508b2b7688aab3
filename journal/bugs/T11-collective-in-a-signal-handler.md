# T11: A collective in a signal handler deadlocks

**State:** mended.

**How it showed.** A handler that ran early in a blocking call, and made a call of its own, hung for ever.

**Cause.** It ran under the locks of the call that it had interrupted.

**Fix.** A stream has no lock, and a call holds its own only while it copies. That lock is re-entrant, and a handler that finds it held sees
its calls to their end by itself.

**Test.** `python/tests/test_torch_waits.py`, `test_a_signal_handler_may_make_a_call_at_any_point_of_another`.

**Cost.** None.
