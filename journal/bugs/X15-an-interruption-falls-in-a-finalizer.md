# X15: A test's interruption can fall in a finalizer

**State:** mended. It was the test's fault.

**Found by.** The Python tests, in one run with PyTorch 2.8 on a busy machine.

**How it showed.** `test_a_call_that_is_interrupted_at_any_point_changes_nothing_later[start]` counted 67 interruptions after the result, of which only 66 had fenced.

**Cause.** It raises at the n-th point where a handler could run. If the collector runs a finalizer of an earlier test's garbage just there, Python ignores the exception, and the call returns well, as it should. The test took that for an interruption that had not fenced.
That run left no trace of the point, so this is inferred: with such garbage planted the same assertion fails, and without it 27 runs, with delays before the exception, all passed.

**Fix.** The collector is off during that one call. With the planted garbage the test then passes.

**Cost.** None.
