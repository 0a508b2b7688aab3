# SA3: Rank 0 is not replaced, despite `GRAYWIRE_STORE`

**State:** mended.

**Found by.** A second testing of starts, after the rule had landed.

**How it showed.** The new rank 0 waited at its new store of PyTorch's, and the survivors at the dead one.

**Cause.** The fix of [ST12](ST12-jobs-that-tasks-spawn-evict-each-other.md) had all such jobs meet there.

**Fix.** One that the user has named, and whose ranks have that start's numbers, does not.

**Test.** `python/tests/test_identity_groups.py`, `test_a_named_job_with_a_store_given_takes_a_rank_0_that_brings_a_new_store_of_pytorchs`.

**Cost.** None.
