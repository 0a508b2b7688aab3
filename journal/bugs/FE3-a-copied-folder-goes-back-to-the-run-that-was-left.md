# FE3: A copied folder goes back to the run that was left

**State:** open.

**Found by.** A tester, at 9fee6ddf.

**How it showed.** After a rollback, `output_dir` was packed and unpacked with `tar`. The restart took a later checkpoint of the abandoned run.

**Cause.** An abandoned checkpoint is known by the time of its `trainer_state.json`, in nanoseconds.

**Fix.** None yet. A digest of that file would also match a checkpoint that the new run has written again alike. A mark in the folder was not tried.

**Test.** `test_fe3_` in `python/tests/test_memory_trainer.py`.

**Cost.** None. The test is expected to fail.
