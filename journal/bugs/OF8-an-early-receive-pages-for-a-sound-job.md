# OF8: A receive that is posted early pages for a sound job

**State:** mended.

**Found by.** The testing of the operator's tools. G5's fix caused it, and it was never released.

**How it showed.** Ranks posted a receive and then all computed for 40 s. `status` said BLOCKED, with the sender late by 32 s.

**Cause.** Any open send or receive with a deadline was a wait, from when it was posted.

**Fix.** The driver notes when a caller blocks on a request or polls it. A message is a wait only then, and its age runs from the first of those.

**Test.** `python/tests/test_status.py`, `test_a_receive_is_a_wait_only_from_when_its_caller_waits`.

**Cost.** A caller that polls less often than every 2 s, or only has a callback, is not seen to wait. A listener that blocks on a thread of its own, or polls, still is, since the library cannot tell it from a stuck stage.
