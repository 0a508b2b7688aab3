# X901: A step that `train` retries adds to a second optimizer's gradients

**State:** mended.

**How it showed.** With one optimizer given to `train` and another in `also`, stepped and zeroed in `after_step`, a fault changed the weights, alike on
all ranks and with no error. So did a module in `also` whose forward pass moves a buffer.

**Cause.** Only the first optimizer's gradients were zeroed before a retry, and only the model's buffers were rolled back.

**Fix.** The snapshot holds the gradients that the first optimizer does not zero, and the buffers of every module in `also`. Those gradients are
handed over too, since they may be summed over several steps.

**Test.** `python/tests/test_train.py`, `test_what_backward_changes_beside_the_optimizers_gradients_is_rolled_back`.

**Cost.** A copy of those gradients in each step, if there are any when it ends.
