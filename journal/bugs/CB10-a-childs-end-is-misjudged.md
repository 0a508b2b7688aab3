# CB10, CB11: A `multiprocessing` child's end is misjudged

**State:** mended.

**Found by.** The testing of the fixes for the clients' exits and forks.

**How it showed.** A forked rank that chose `spawn` for its own children lost its last message (CB10). One that was forked in an `except` block abandoned its open broadcast as it returned (CB11).

**Cause.** PY11's fix went by the present start method, and by any exception that was being handled.

**Fix.** It goes by the child's own stack, and by an exception that came out of its function.

**Test.** `python/tests/test_exits.py`, its last test.

**Cost.** None.
