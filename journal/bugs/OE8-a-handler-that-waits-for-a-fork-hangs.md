# OE8: A signal handler that waits for a thread which forks hangs

**State:** mended. CB5's fix caused it.

**Found by.** The testing of the fixes for drains and forks.

**How it showed.** A handler ran just after the main thread had written a strided result, and joined a thread that forked.

**Cause.** It ran before the lock against forks had been released.

**Fix.** Native code takes the lock, copies and releases it, so no handler runs in between. One lock then serves all threads again.

**Test.** `python/tests/test_forks.py`, `test_a_signal_handler_may_wait_for_a_thread_that_forks`.

**Cost.** The main thread may wait for another thread's copy.
