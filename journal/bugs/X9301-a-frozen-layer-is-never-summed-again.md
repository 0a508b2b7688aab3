# X9301: A layer that is frozen during a recovery is never summed again

**State:** mended.

**Found by.** An independent tester of the Python clients.

**How it showed.** `backward` froze a layer for the first steps, and one of those was retried. Once it had thawed, each rank trained its own, with no error.

**Cause.** DDP leaves out for good whatever is frozen when it wraps the model, and `train` wraps afresh after a failure.

**Fix.** Each wrap sees the flags of the call's first (`torch/_wrapping.py`). `requires_grad` is also rolled back and handed over.

**Test.** `python/tests/test_train_holders.py`, `test_a_layer_that_is_frozen_during_a_recovery_is_summed_once_it_thaws`.

**Cost.** None.
