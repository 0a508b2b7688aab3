# MS6: A script that always fails is restarted for ever

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** A `MemoryTrainer` script raised after its last step. Under `--max-restarts 2`, twelve jobs failed, and each had trained one step more.

**Cause.** A resumed Trainer takes a step before it asks whether any is left. That step was saved twice, which counts as progress.

**Fix.** Each step is saved once. A run that has reached its limit of steps or epochs, or whose restored early stopping has run out, takes no step. One that another callback stopped goes on, since that may have been a preemption. See [the rule](../resuming-frameworks.md).

**Test.** `test_a_run_that_has_ended_` and `test_a_run_that_stopped_early_` in `python/tests/test_memory_trainer.py`.

**Cost.** None.
