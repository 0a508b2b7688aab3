# X6104: `train` neither hands over nor compares parameters that only an optimizer holds

**State:** mended.

**Found by.** An independent tester of the Python clients.

**How it showed.** A bfloat16 model was trained through float32 master weights. A replacement's masters stayed those of step 0, and it wrote them over the model that it had been given. The ranks ended with different models, and with no error.

**Cause.** An optimizer's `state_dict` has only the indices of its parameters.

**Fix.** The parameters of any optimizer that are in no module are sent with the state. Once a rank has taken a state, those of `optimizer` are part of its digest.

**Test.** `python/tests/test_train.py`, `test_master_weights_that_only_the_optimizer_holds_are_handed_over`.

**Cost.** Such a parameter that is each rank's own now makes all raise after a replacement, where one rank's was silently lost.
