# T2: Replicas part for good after a replacement

**State:** mended.

**How it showed.** With NAdam on float64, or float32 state for bfloat16 weights, the ranks ended with different weights and no error.

**Cause.** Only the newcomer went through `Optimizer.load_state_dict`, which casts state to the parameter's type.

**Fix.** `load_exactly` gives the tensors back their types. After each recovery the ranks compare digests of the weights and the optimizer,
and a taker compares all that it loaded with what it was sent. State in `also` that differs among the ranks anyway is each rank's own, and
is left out, as are buffers.

**Test.** `python/tests/test_train.py`, `test_an_optimizers_state_keeps_its_types_and_may_hold_numpys_numbers`, and the two tests after it.

**Cost.** SHA-256 of the state at each recovery, and of the model at the first call. A job whose replicas differ on purpose, as with local
SGD, now raises at its first failure.
