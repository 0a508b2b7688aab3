# FE7: A run that stopped early trains on

**State:** mended.

**Found by.** A tester, at 9fee6ddf.

**How it showed.** With Trainer's default of not restoring its callbacks, a restart of a run that had stopped early took more steps.

**Cause.** Only the living callback's count was asked.

**Fix.** The last save has the patience that ran out. The run goes on only if the patience is raised or the callback is removed.

**Test.** `test_a_run_that_stopped_early_stays_stopped` in `python/tests/test_memory_trainer.py`.

**Cost.** None.
