# X7504: A replacement spends its join timeout on a silent server that was left out

**State:** mended. It came with the fix of [X6002](X6002-exits-at-once-are-never-seen.md).

**Found by.** An independent tester of that fix, with real processes.

**How it showed.** One of six servers was cut off, and shrunk away. A replacement elsewhere took 2 s to start, and never did if its join timeout was 2 s.

**Cause.** A process waits for its liveness connections before it joins, and in a job of up to six servers it has one to each. That wait could take all the time that was left.

**Fix.** It takes half of that at most.

**Test.** `python/tests/test_failures.py`, `test_a_silent_server_that_was_left_out_keeps_no_replacement_from_starting`.

**Cost.** Such a replacement still waits for up to 2 s, which is a cost of X6002's fix. With under 4 s left, a process gives its liveness connections less time.
