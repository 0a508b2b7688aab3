# X9602: Under a profiler or a tracer, a plain `StepFailed` may also fence the rank

**State:** open, on Python 3.10 and 3.11. It does not show on 3.13, whose exceptions carry their tracebacks at all times, as do those of 3.12.

**Found by.** An independent tester of the fixes of counts, with real processes.

**How it showed.** Under `sys.setprofile`, a call raised `StepFailed`, which was caught one function above its caller. The retry raised `Fenced`. `acknowledge` rightly listed the call as not committed.

**Cause.** `Watcher._has_told_caller` looks for the watched frame in the error's traceback, which the interpreter brings up to date only when a handler catches the error. The watch is settled inside the profiler's function, before that, and so takes the call's own error for another.

**What a fix needs.** A way to tell which exception is passing that does not rest on its traceback. It has not been tried.

**Test.** `python/tests/test_signals.py`, `test_a_profiler_does_not_turn_a_failure_into_a_fence`, which is expected to fail there, strictly.
