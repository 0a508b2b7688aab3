# J12, Q18: A restart erases its own snapshots

**State:** mended.

**Found by.** The testing of `train`, and of the launcher.

**How it showed.** A rank was killed with its children in step 53. The job went on from step 0, with no warning.

**Cause.** Only the watcher, a rank's child, held the directory's lock between starts. Each start swept away all directories that nobody held, its own included.

**Fix.** A directory has a file for each rank and launcher that uses it, named by the process's id and start time. No sweep erases it while one of those runs, and no run sweeps its own.

**Test.** `python/tests/test_snapshot_calls.py`, `test_no_sweep_erases_a_run_whose_watchers_have_been_killed`.

**Cost.** Another container's processes cannot be seen, so if its watchers are killed, its directory stays until it has been idle for ten minutes.
