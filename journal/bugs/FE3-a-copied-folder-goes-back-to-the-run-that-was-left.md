# FE3: A copied folder goes back to the run that was left

**State:** mended.

**Found by.** A tester, at 9fee6ddf.

**How it showed.** After a rollback, `output_dir` was packed and unpacked with `tar`. The restart took a later checkpoint of the abandoned run.

**Cause.** An abandoned checkpoint is known by the time of its `trainer_state.json`, in nanoseconds.

**Fix.** A rollback leaves an empty file beside the note for each checkpoint that it abandons, so every copy has it. At first it was in the checkpoint, which caused [GA15](GA15-a-rollbacks-marks-have-trainer-delete-the-chosen-checkpoint.md). `MemoryTrainer` removes that when it writes the checkpoint again. The file's name has a digest of `trainer_state.json`, in case plain Trainer does. The digest alone would also match a checkpoint that the new run has written again alike. The marks are synced before the note that makes them count.

**Test.** `test_fe3_` in `python/tests/test_memory_trainer.py`.

**Cost.** One empty file for each abandoned checkpoint, and one sync.
