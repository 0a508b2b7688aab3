# CB9: On Python 3.13 a forked rank's exception is missed

**State:** mended.

**Found by.** The testing of the fixes for the clients' exits and forks.

**How it showed.** The rank raised, and then waited for its open call until the deadline.

**Cause.** From that version on, the finalizers of `multiprocessing` run after the exception has been handled.

**Fix.** As the child shuts its threads down, the exit reads the status that it is about to exit with. A first fix read it in the exit handler, which missed a child that was spawned.

**Test.** `python/tests/test_exits.py`, `test_a_child_that_raises_does_not_wait_for_its_open_call`, under `scripts/test-versions`.

**Cost.** None.
