# X7302: A call that failed on a process which then died can succeed after a shrink

**State:** open. It is a hole in the fix of [X4601](X4601-a-dead-process-takes-its-count-with-it.md).

**Found by.** An independent tester of that fix, with real processes.

**How it showed.** Rank 1 alone made call 1, was told that it had failed, and was killed. The survivors shrank, with its replacement, and call 1 was OK on all, though rank 1's neighbour had lived. No sum was wrong.

**Cause.** A join asks the neighbours for the failed calls of its own communicator only (`heed_bar`). A shrunk one goes on from its parent's count, but has another id.

**What is left to try.** Its first join could carry the parent's failed calls too, by way of `Position`. That was not built: a first join fences the members that are behind its count, so it needs a rule for a dead neighbour that is shrunk away.

**Test.** `python/tests/test_failures.py`, `test_nor_does_it_succeed_after_a_shrink`, which is expected to fail.
