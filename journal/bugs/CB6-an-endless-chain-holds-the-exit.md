# CB6: An endless chain of callbacks holds the exit

**State:** mended.

**Found by.** The testing of the fixes for the clients' exits and forks.

**How it showed.** Each callback started the next call without looking at its own result. The exit took a join timeout, and then aborted.

**Cause.** PY7's fix waits for callbacks, and after the close each new call failed only through its future.

**Fix.** Once the process has left its jobs, `get_future` raises.

**Test.** `python/tests/test_exits.py`, `test_an_endless_chain_of_callbacks_ends_with_the_job`.

**Cost.** None.
