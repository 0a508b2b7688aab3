# FE1: A restart asks for a checkpoint that is gone (also FE6)

**State:** mended.

**Found by.** A tester, at 9fee6ddf.

**How it showed.** `MemoryTrainer` asked for the checkpoint that its run began from, after the user had removed it (FE1) or Trainer had rotated it away (FE6), though another was whole.

**Cause.** The note's path was returned without a look.

**Fix.** If it is gone, the last whole checkpoint that was not abandoned takes its place in the note.

**Test.** `test_fe1_fe6_` in `python/tests/test_memory_trainer.py`.

**Cost.** If there is no such checkpoint the start still fails, and does not begin afresh, until `latest` is removed.
