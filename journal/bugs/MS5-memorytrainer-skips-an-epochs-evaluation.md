# MS5: `MemoryTrainer` skips an epoch's evaluation and checkpoint

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** A host was lost during an epoch's evaluation. `checkpoint-40` was never written, and the final weights were not a calm run's.

**Cause.** The save followed the epoch's last step. Trainer evaluates in a second call for that step, which a restart never makes.

**Fix.** The save follows the last call for its step. A checkpoint of Trainer's own that came before that call gives way to a save within `memory_steps` of it. See [the rule](../resuming-frameworks.md).

**Test.** `test_a_host_is_lost_at_every_hook_` in `python/tests/test_memory_trainer.py`.

**Cost.** A loss during an evaluation repeats the steps since the last save.
