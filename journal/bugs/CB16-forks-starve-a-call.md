# CB16: Forks with no pause starve an open call

**State:** partly mended. What is left was in 7c2265bb too.

**Found by.** A second reading of the changed tests.

**How it showed.** KN9's test of shared memory forked in a tight loop. Twelve calls of 32 MB took 48 s, and once over 120 s under load. The loop was given a pause of 2 ms, which mended nothing.

**Cause.** It was put down to KN9's fix, which writes no result during a fork. That was mostly wrong. Side by side, the test with no pause took 45 and 60 s on this code and on 7c2265bb, and a script with the default deadline failed on both, twice of twice.
By reading: a fork holds every lock of `malloc` and that of the address space, and protects every private page again. So the engine's thread waits at its next allocation or write, as any thread would.

**Fix,** of KN9's share. The forking thread finishes a committed result that is half written, in place of copying it. For the rest, only an engine in another process would help, and that was not tried.

**Test.** `python/tests/test_forks.py`: `test_known_issue_a_call_ends_beside_forks_with_no_pause` is expected to fail. The test of shared memory has no pause any more. It begins to fork when the result begins to be written, and goes on until it has struck 24 half-written ones.

**Cost.** None. That test took 30 s before the fix and under 8 s after it, one run each on a busy machine.
