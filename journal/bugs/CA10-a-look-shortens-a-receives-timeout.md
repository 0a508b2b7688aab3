# CA10: A look shortens a receive's timeout

**State:** mended.

**Found by.** The testing of the PyTorch backend, at 7c2265bb.

**How it showed.** After `is_completed()`, an `irecv`'s `wait(30 s)` timed out at the group's 3 s.

**Cause.** A limit could only be shortened.

**Fix.** A later one replaces it, and the group's is set once.

**Test.** `python/tests/test_message_waits.py`, `test_a_look_does_not_shorten_the_timeout_that_a_wait_gives`. It is the script that showed the bug, and was not itself run on the old code.

**Cost.** None.
