# SB7: An orphan joins a group of two torchruns

**State:** mended.

**Found by.** A third testing of starts.

**How it showed.** A killed torchrun's worker was summed with the next run: 101 for 200.

**Cause.** A worker whose group was larger than its torchrun did not look for its agent.

**Fix.** It does, unless the run has a launch.

**Test.** `python/tests/test_identity_sweeps.py`, `test_an_orphan_of_torchruns_joins_no_group_that_is_larger_than_its_own`.

**Cost.** None.
