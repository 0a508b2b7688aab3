# X7302: A call that failed on a process which then died can succeed after a shrink

**State:** mended. Its cause has gone, with the mechanism that this file describes: [no count outlives a process](../no-count-outlives-a-process.md).

**Found by.** An independent tester of that fix, with real processes.

**How it showed.** Rank 1 alone made call 1, was told that it had failed, and was killed. The survivors shrank, with its replacement, and call 1 was OK on all, though rank 1's neighbour had lived. No sum was wrong.

**Cause.** A join asked the neighbours for the failed calls of its own communicator only. A shrunk one goes on from its parent's count, but has another id.

**Fix.** A shrink's join asks for the parent's too (`group/orphans.rs`), at every vote, since the process may die while the others wait. It goes on as if that process had voted, so the members
that are behind it are fenced until all resync, as in any shrink. They could not be told Failed, since the new communicator has no close to give them the cause.
The counts are now remembered by rank, and those of ranks that are shrunk away are left out: their calls were never to run with the new communicator's.

**Test.** `python/tests/test_failures.py`, `test_nor_does_it_succeed_after_a_shrink`; and in `crates/engine/tests/job/inheritance.rs`,
`members_that_are_behind_a_dead_process_are_fenced_after_a_shrink_with_its_replacement` and `they_are_not_if_its_rank_is_shrunk_away`.

**Cost.** Such a shrink needs a resync, as it would had the process lived.
