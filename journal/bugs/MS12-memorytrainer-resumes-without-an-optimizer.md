# MS12: `MemoryTrainer` resumes from a checkpoint that has no optimizer

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** Under `save_only_model`, the restart had no moments and began its schedule again, though a whole save was in memory.

**Cause.** Any folder with `trainer_state.json` counted.

**Fix.** A checkpoint counts only if it has a scheduler and its state can be read, and Trainer writes that state only after every rank has written its generators. A folder that `MemoryTrainer` has never used is resumed as Trainer would. See [the rule](../resuming-frameworks.md).

**Test.** Seed 2 of `test_a_host_is_lost_at_every_hook_` in `python/tests/test_memory_trainer.py`, and `test_a_checkpoint_whose_state_is_cut_short_` there.

**Cost.** Two barriers in each checkpoint of Trainer's own.
