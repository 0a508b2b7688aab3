# CB2: A rank that a pool's thread forked loses its last message

**State:** mended.

**Found by.** The testing of the fixes for the clients' exits, which caused it.

**How it showed.** Such a child sent a message and returned, and it never arrived.

**Cause.** Python's wait for threads raises there, and PY11's fix then did not leave the job.

**Fix.** It leaves whether or not that wait raises.

**Test.** `python/tests/test_exits.py`, `test_a_rank_that_a_pools_thread_has_forked_leaves_too`.

**Cost.** None.
