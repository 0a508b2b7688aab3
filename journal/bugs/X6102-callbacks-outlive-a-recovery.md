# X6102: A failed step's callbacks make their calls in the retry

**State:** mended.

**Found by.** An independent tester of the Python clients.

**How it showed.** A DDP hook of two phases made its second all-reduce in a future's callback. After one pause, callbacks of the failed step were still queued when `recover` returned. Their calls paired with the retry's, and every later step had wrong gradients, with no error.

**Cause.** `graywire.torch.recover` waited for the calls that had been made, but not for what was chained to them.

**Fix.** It also waits until the callbacks of every call that has ended have returned (`torch/_callbacks.py`). The groups have been abandoned by then, so whatever they call fails at once. `train` does that before it rolls back, too.
[X7204](X7204-a-receives-callback-outlives-a-recovery.md) extends this to calls that are under way. A callback that itself calls `recover` waits for none. Work that a callback hands to a thread of the caller's own is the caller's to wait for.

**Test.** `python/tests/test_torch_recovery.py`, `test_a_callback_of_a_failed_step_makes_no_call_in_the_retry` and `test_a_callback_that_never_returns_holds_a_recovery_up_only_for_its_timeout`.

**Cost.** Availability: a callback that does not return within the join timeout makes `recover` raise `TimedOut`.
