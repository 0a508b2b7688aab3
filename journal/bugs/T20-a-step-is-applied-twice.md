# T20: `train` applies a step twice

**State:** mended.

**How it showed.** With `PostLocalSGDOptimizer`, ten steps of +1 gave 11.

**Cause.** A collective that failed inside `optimizer.step()` or `after_step` was retried after the weights had moved.

**Fix.** From the start of the update a rank's state counts as torn. It then takes a peer's, and all raise if no rank's is whole.

**Test.** `python/tests/test_train.py`, `test_a_step_that_fails_after_the_weights_have_moved_is_not_applied_again`.

**Cost.** Such a job now ends with an error. To go on would take a copy of all the state in every step.
