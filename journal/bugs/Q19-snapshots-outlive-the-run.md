# Q19: Snapshots outlive a killed launcher if a loader has workers

**State:** mended.

**Found by.** The testing of the launcher.

**How it showed.** Two records were left in `/dev/shm` after the run's end.

**Cause.** The workers had inherited their ranks' lock on the directory, and the watcher tried only once.

**Fix.** Ranks hold no lock that a fork inherits. They count as users for as long as their own process runs.

**Test.** `python/tests/test_snapshot_calls.py`, `test_a_ranks_orphans_keep_nothing_in_memory`.

**Cost.** None.
