# CA4: The tensor of a call that is held back is not guarded

**State:** mended.

**Found by.** The testing of the Python client and the PyTorch backend.

**How it showed.** With a missing wait, a tensor was in open calls of two groups, and the sums were wrong with no error.

**Cause.** The extension module sees a call only once it starts, and Python checked only calls that go through a copy.

**Fix.** Python also checks those that are held back.

**Test.** `test_the_tensor_of_a_call_that_is_held_back_is_in_no_other`.

**Cost.** Beside a held-back call, the `ValueError` comes as the second call is made, and not from its wait. Other groups' blocking calls take the longer path meanwhile.
