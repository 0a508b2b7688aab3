# K10 = K25: Steps are mixed after a fence, a resync, a replacement or a late interrupt

**State:** mended.

**How it showed.** Limit 4 left it to callers to agree on the step after a fence, an invalid call, a resync or a replacement. And an exception just after PyTorch's backend returned left a result and no fence.

**Cause.** See O3, T8, U1 and U9 for the first four. For the last, PyTorch runs lines of its own after the backend has returned, and no `try` of ours can cover them.

**Fix.** The backend holds the frame that the caller entered, such as that of `dist.all_reduce`. A frame that has ended keeps its last instruction, which is a return unless an exception ended it.
If one did, and it was not the call's own error, every call that was made under the frame is fenced. Native code looks at the frame from a pending call of the interpreter's, at each point where a handler could run,
and at the start of every request and every question about the count, so the caller can do nothing before it.

Wrapping PyTorch's functions would miss those that were imported by name, and Dynamo knows them by identity. A trace function would displace debuggers'. Polling with no limit was tried:
under a profiler, Python 3.11 stays at a function's entry for as long as a call is pending. So the polls end after 128 points.

Two things are the caller's by their nature. After a resync or a replacement, ranks' next calls run together because their callers have said that they should, and only a label can show that they were wrong.
And an exception that is raised once the function has returned is one in the next statement. `comm.calls` says whether the call was made.

**Test.** Those of O3, T8, U1 and U9; `python/tests/test_signals.py`, `test_so_has_a_call_that_is_interrupted_in_pytorchs_own_code`; `python/tests/test_torch_signals.py`.

**Cost.** With W4's, about 0.1 ms of the main thread's time a call (78 µs became 177 for one rank), and more under a profiler. An exception of another kind after the call, as from unpickling an object, fences too.
Under a profiler, or after long unpickling, the caller's variables may be kept until its next call.
