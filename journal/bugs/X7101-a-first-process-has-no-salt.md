# X7101: A backup from before all ranks had come gives two runs one key

**State:** mended.

**Found by.** An independent tester, attacking the fix of [X6201](X6201-a-restored-store-lets-a-replay-change-a-sum.md).

**How it showed.** A store went back to a backup in which only rank 0 had claimed its place. A stranger with no key replayed a frame of the run before, and both ranks were OK with 1001 for inputs of 2 and 1.

**Cause.** The run's key was salted by rank 0's first nonce alone, which the backup kept. The other ranks were first processes in both runs, and X6201 salts only what is sent to a replacement.

**Fix.** The salt is a digest of every rank's first nonce. So each process either changes the run's key, or is a replacement.

**Test.** `crates/join/src/membership.rs`, `nor_do_runs_that_share_only_rank_0s_claim`.

**Cost.** None.
