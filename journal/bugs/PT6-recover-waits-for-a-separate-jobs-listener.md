# PT6: `recover` waits for a separate job's listener, and times out

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** A chain of callbacks that posted receives on a separate job kept `recover` waiting for the join timeout.

**Cause.** It waited for all of the process's callbacks.

**Fix.** Each stream knows whether its job is separate, as a torchft quorum is too, and a recovery leaves out those callbacks. It still resets a separate group's wrappers, since its own failure may have cut their step short.

**Test.** `python/tests/test_left_groups.py`.

**Cost.** None.
