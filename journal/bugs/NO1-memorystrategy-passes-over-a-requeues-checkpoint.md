# NO1: `MemoryStrategy` passes over the checkpoint of Lightning's requeue

**State:** mended.

**Found by.** A tester, under a real Slurm.

**How it showed.** Lightning saved step 45 on `SIGUSR1` and was requeued to other nodes, where the job began at step 10. With short allocations a run never advanced.

**Cause.** `ckpt_path` gave the folder whenever it had any save, and Lightning looks for its own file only if it is given none.

**Fix.** The first rank notes each checkpoint of Lightning's own in the folder. A load takes that one if it is the requeue's and is further, or if any other is over twice `memory_steps` further. See [the rule](../resuming-frameworks.md).

**Test.** `test_lightnings_own_checkpoint_is_loaded_` in `python/tests/test_memory_strategy.py`.

**Cost.** One small synced write for each checkpoint of Lightning's own.
