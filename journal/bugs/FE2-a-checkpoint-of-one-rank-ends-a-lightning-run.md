# FE2: A checkpoint of one rank ends a Lightning run

**State:** mended.

**Found by.** A tester, at 9fee6ddf.

**How it showed.** After one rank called `trainer.strategy.save_checkpoint`, all got `StepFailed`.

**Cause.** That rank alone then began a save to memory.

**Fix.** Only a checkpoint that has Lightning's version in it brings the next save forward. `trainer.save_checkpoint` makes those, and all ranks call it.

**Test.** `test_fe2_` in `python/tests/test_memory_strategy.py`.

**Cost.** One rank that puts that key into a checkpoint of its own still saves alone.
