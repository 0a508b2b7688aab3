# X7605: Only rank 0 keeps an attempt listed

**State:** mended. It came with [X6214](X6214-torchrun-cannot-restart-with-etcd.md)'s fix.

**Found by.** An independent tester of that fix, with real processes.

**How it showed.** A job with `GRAYWIRE_ATTEMPT` loses rank 0, and then its store comes back with an empty disk. The ranks refill the store and go on. But `status --store` finds no job, and `status` on a rank's host cannot locate the other hosts' ranks.
By the code, a replacement with `GRAYWIRE_ATTEMPT=latest` would not find the job either.

**Cause.** Only rank 0 held the client that gives the attempt's place in the list back to a store that has lost it (`join/bootstrap.rs`).

**Fix.** The middle rank and the last keep the entry too, and so do replacements of the three that asked for `latest`. Since the fix of [X8401](X8401-a-replacement-takes-no-attempt-for-the-latest.md) every rank does.

**Test.** `python/tests/test_attempts.py`: `test_an_attempt_is_found_after_the_loss_of_rank_0_and_of_the_stores_disk`.

**Cost.** See X8401.
