# Q17: New snapshots commit with one good copy

**State:** mended.

**Found by.** The testing of the launcher.

**How it showed.** One host's files were damaged. Ten snapshots later the other host was lost, and the job went back to step 0.

**Cause.** A piece that had not changed was assumed to be where it had been put.

**Fix.** Each snapshot digests the pieces that it carries over, and plans from what the ranks then hold. A damaged piece that arrives is dropped, and blamed on the script only if the living state has changed.

**Test.** `python/tests/test_snapshot_hosts.py`, `test_copies_that_are_harmed_under_a_living_job_are_made_again`.

**Cost.** Each snapshot digests its unchanged pieces, and those that it sends, once more.
