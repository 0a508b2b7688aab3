# PY14: A retry raises the failure from before `recover`, on one rank

**State:** mended.

**Found by.** The testing of the Python client.

**How it showed.** Two sums in place were awaited by `wait_tensor`. After a recovery the retry committed, but rank 0 got the old `StepFailed`, with `has_failed()` false. The next sums were 110 and 1100.

**Cause.** PyTorch keeps a work under its tensor until `wait_tensor`, and an old work's error did not count, as in [V9](V9-an-old-handles-error-shifts-messages.md).

**Fix.** It counts. A program of one communicator then goes on only if every rank has heard the same old errors at the same places, which its next collective's digest shows.

**Test.** `python/tests/test_errors.py`, `test_one_communicator_goes_on_from_an_old_error_only_if_all_have_heard_it`.

**Cost.** One more recovery. PyTorch has no call that empties its registry of works, so the old error is still raised.
