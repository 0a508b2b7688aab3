# RB8: A future hears a refusal for its caller

**State:** mended.

**Found by.** The testing of records of clients' requests.

**How it showed.** Four `irecv`s had futures, and the first had the wrong size. The others took batches 0 to 2 as 1 to 3.

**Cause.** A stream refuses receives until the caller has heard of the first refusal. The thread that completes a future counted as the caller.

**Fix.** A refusal counts when the future's `wait` or `value` raises it.

**Test.** `python/tests/test_failed_futures.py`, its first test.

**Cost.** Those two methods of PyTorch's are wrapped once a message has had a future.
