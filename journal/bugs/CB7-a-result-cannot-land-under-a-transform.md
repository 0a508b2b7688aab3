# CB7: A strided result cannot land under `torch.func.grad`

**State:** mended.

**Found by.** The testing of the fixes for the clients' exits and forks.

**How it showed.** A `wait` in there raised after the commit, and fenced its rank.

**Cause.** The copy into the tensor was taken for a part of the transformed function.

**Fix.** Transforms are off for that copy.

**Test.** `python/tests/test_torch_operands.py`, `test_a_strided_result_can_land_under_a_functional_transform`.

**Cost.** None.
