# X3101: The start waits without end if PyTorch's store is paused

**State:** mended.

**How it showed.** With the process that serves PyTorch's store paused, `init_process_group` with a timeout of 2 s returned only when that process was killed, after 15 s. Gloo does the same.
The store lives in rank 0, or under torchft in a replica, so one paused peer was enough.

**Cause.** The meeting looked at its timeout between polls, and PyTorch's client has none for an answer.

**Fix.** A thread waits for each of the meeting's answers. The caller gives up once the timeout is over and a question has gone unanswered for 2 s. PyTorch's and torchft's own connecting to the store comes before the backend is called, and is theirs to bound.

At first each question had its own 2 s, and rank 0 asks one for each rank in its first poll. So a store that was only slow, as one that is paused again and again, kept a job of n ranks up to 2n s past the timeout.
All questions now end 2 s after it, and none begins in the second of those.

**Test.** `python/tests/test_bounds.py`, `test_the_start_while_pytorchs_store_is_paused` and `test_the_start_while_pytorchs_store_is_slow`.

**Cost.** The thread stays until the store answers or its process ends.
