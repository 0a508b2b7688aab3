# FE4: A failed just-in-time checkpoint spoils the last whole one

**State:** mended.

**Found by.** A tester, at 9fee6ddf.

**How it showed.** SIGTERM reached two ranks a second apart. The job failed, and the last checkpoint had lost its `trainer_state.json`.

**Cause.** The first rank removed that file before it knew that the others would write too.

**Fix.** A barrier comes first.

**Test.** `test_fe4_` in `python/tests/test_memory_trainer.py`.

**Cost.** One barrier for each of Trainer's checkpoints.
