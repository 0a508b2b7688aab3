# T7: A failed `init` keeps its engine

**State:** mended.

**How it showed.** After `TimedOut` five threads, the ports and a socket's name stayed, and with a key no later job could start.

**Cause.** `atexit` held the communicator, and nobody else could close it.

**Fix.** `init` closes it on any exception.

**Test.** `python/tests/test_refusals.py`, `test_an_init_that_fails_leaves_no_engine_behind`.

**Cost.** None.
