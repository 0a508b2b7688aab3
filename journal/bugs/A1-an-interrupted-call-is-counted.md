# A1 = A2: The caller cannot tell whether an interrupted call was counted

**State:** mended.

**How it showed.** A signal handler raised while a call was failing, and `comm.failure` stayed `None` though the call was counted. In a retry it stayed the old `StepFailed`, counted or not. Either way the rank was one call off.

**Cause.** The failure was noted by Python code, some instructions after the engine had counted the call. The errors' constructors were Python too, so a handler's exception could take an error's place and be raised outside the guard.

**Fix.** `comm.failure` is native (`crates/python/src/standing.rs`), and the errors have no Python constructor. One native call, `interrupt`, abandons the communicator, counts the call if it had not started, puts it on the fenced list with its end, and sets the failure. The recovery before a retry is inside the same guard. So a call that is interrupted has been counted if and only if `comm.failure` is `Fenced`. `comm.calls` gives the count itself.

**Test.** `python/tests/test_signals.py`, `test_so_has_a_call_that_fails_or_follows_a_failure`. It fails if `interrupt` does not count the call, or leaves an earlier failure standing.

**Cost.** `comm.failure` is read-only, and is a new exception each time that it is read.
