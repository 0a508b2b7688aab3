# XS3: A `fast_dev_run` becomes the run's checkpoint

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** After one try with `fast_dev_run=True`, the real run made 0 of its 50 steps, and exited with 0.

**Cause.** The strategy saved whenever a training loop ran.

**Fix.** It saves only in a real fit: not under `fast_dev_run`, and not in the trials of Lightning's tuners. See [the rule](../resuming-frameworks.md).

**Test.** `test_a_fast_dev_run_` and `test_the_tuners_trial_steps_` in `python/tests/test_memory_strategy.py`.

**Cost.** None.
