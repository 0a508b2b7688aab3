# SB4: A new `MASTER_PORT` forgets the count of jobs

**State:** mended.

**Found by.** A third testing of starts.

**How it showed.** A sweep with `GRAYWIRE_STORE` gave each trial a port. A restarted rank was summed with the next trial.

**Cause.** Jobs were counted by that port, though it did not say where they met.

**Fix.** Only what chooses the store is counted by.

**Test.** `python/tests/test_identity_turns.py`, `test_a_given_store_counts_jobs_whatever_their_master_port`.

**Cost.** None.
