# GA12: A half-made step with no learning rate is taken twice

**State:** mended.

**Found by.** A tester of `440326be`, which brought it in.

**How it showed.** A call failed in the step of ZeRO over Adafactor with `lr=None`, or over AdamW at the start of a warm-up from 0. The step was not refused after `recover`, and the weights differed from those of a run with no fault.

**Cause.** PyTorch's checkpoints make a missing state by a step with no learning rate, which a template needs. The guard took every step with no learning rate for that one.

**Fix.** That step is known by its caller. The settings spare no step.

**Test.** `python/tests/test_half_steps.py`, `test_no_learning_rate_spares_an_update_that_was_cut_short`.

**Cost.** Another library's step to make a state is refused until the optimizer has been loaded.
