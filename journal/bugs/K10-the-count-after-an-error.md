# K10 = K25: Steps are mixed after a fence, a resync, a replacement or a late interrupt

**State:** partly mended. What is left cannot be known to the library.

**How it showed.** Limit 4 left it to callers to agree on the step after a fence, an invalid call, a resync or a replacement. And an exception just after PyTorch's backend returned left a result and no fence.

**Cause.** See O3, T8, U1 and U9 for the first four.

**Fix.** Those are mended. Two things remain. After a resync or a replacement, ranks' next calls run together because their callers have said that they should, and only a label can show that they were wrong. And an exception that is raised after a call has returned, in PyTorch's lines or the caller's, is like one in the next statement: the library is not running, and is never told. `comm.calls` now says whether the call was made, and `comm.failure` whether it failed.

**Test.** Those of O3, T8, U1 and U9; `python/tests/test_signals.py` for `comm.calls`, and its `test_so_has_a_call_that_is_interrupted_in_pytorchs_own_code`, which is expected to fail.

**Cost.** None.
