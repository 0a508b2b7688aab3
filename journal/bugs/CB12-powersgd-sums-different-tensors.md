# CB12, TC2: DDP's PowerSGD hook sums different tensors

**State:** mended.

**Found by.** The testing of the fixes for the clients' exits and forks.

**How it showed.** With several buckets and no fault, the ranks' gradients differed in 52 to 61 steps of 100, with no error. `7c2265bb` did the same, and Gloo hangs.

**Cause.** The hook makes calls from its callbacks. Those raced with the next bucket's first call, which has the same size.

**Fix.** After each hook the backward pass waits for the callbacks that the hook has left, and theirs. A first fix went on after 0.55 s if one seemed stuck, and a callback that slept on one rank was then overtaken (TC2). To put a call's origin in its signature would have failed sound steps, since a callback runs on either thread by chance.

**Test.** `python/tests/test_torch_operands.py`, its last two tests.

**Cost.** A hook in Python no longer overlaps with the backward pass, unless it is one of PyTorch's three plain ones. That was not timed. A callback that waits for a later bucket raises after the join timeout. It also causes TC1.
