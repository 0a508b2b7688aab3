# MS16: `MemoryStrategy` ends well, and the final weights are nowhere

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** A host was lost during the last validation. The run ended with 0 after 80 steps, and the folder had step 10.

**Cause.** The last step's save was in memory. A restart from it found nothing to do, and called neither `ModelCheckpoint` nor `on_train_end`, which alone wrote to disk.

**Fix.** The only save of the last step is the one to disk, after every `on_train_end`. A run that is resumed from memory with no step left writes that save to disk too. Launchers also write such a save, as [UR2](UR2-one-killed-rank-erases-every-save-in-memory.md) tells. See [the rule](../resuming-frameworks.md).

**Test.** `test_a_host_is_lost_at_every_hook_` in `python/tests/test_memory_strategy.py`, and `test_a_run_that_is_resumed_with_no_step_left_` there.

**Cost.** A loss during the last validation repeats the steps since the last save.
