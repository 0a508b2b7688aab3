# X8603: If the store was late, only rank 0 keeps an attempt listed

**State:** mended. It is a hole in the fix of [X7605](X7605-only-rank-0-keeps-the-attempt-listed.md).

**Found by.** An independent tester of that fix, with real processes.

**How it showed.** A job with `GRAYWIRE_ATTEMPT` started 4 s before its store, and ran. Then rank 0 and the store's disk were lost. `status --store` found no job, nor did a replacement with `GRAYWIRE_ATTEMPT=latest`, and the survivors timed out. With the store started first, all went well.

**Cause.** The middle and last ranks try to list the attempt once, for 2 s, and drop the error (`Bootstrap::find` in `join/bootstrap.rs`).

**Fix.** That of [X8401](X8401-a-replacement-takes-no-attempt-for-the-latest.md): every rank lists its attempt, through the client that waits for the store.

**Test.** `python/tests/test_attempts.py`, `test_an_attempt_whose_store_was_late_is_found_after_the_loss_of_rank_0_and_the_disk`.

**Cost.** See X8401.
