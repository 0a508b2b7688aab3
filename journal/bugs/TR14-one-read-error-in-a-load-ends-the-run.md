# TR14: One read error during a load ends the run for good

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** A data set's `load_state_dict` met one stale file handle. Every launcher exited with 1, with ten restarts and a spare unused.

**Cause.** Every exception of a save or a load became a refusal, which no launcher retries.

**Fix.** An `OSError` or a `MemoryError` passes as the script's own error.

**Test.** `test_tr14_` in `python/tests/test_train_outlives.py`.

**Cost.** Such an error that never passes takes the launcher's restarts before it ends the run.
