# CB12, TC2: DDP's PowerSGD hook sums different tensors

**State:** mended.

**Found by.** The testing of the fixes for the clients' exits and forks.

**How it showed.** With several buckets and no fault, the ranks' gradients differed in 52 to 61 steps of 100, with no error. `7c2265bb` did the same, and Gloo hangs.

**Cause.** The hook makes calls from its callbacks. Those raced with the next bucket's first call, which has the same size.

**Fix.** After each hook the backward pass waits for the callbacks that the hook has left, and theirs. A first fix went on after 0.55 s if one seemed stuck, and a callback that slept on one rank was then overtaken (TC2). To put a call's origin in its signature would have failed sound steps, since a callback runs on either thread by chance.

**Test.** `python/tests/test_torch_operands.py`, from `test_the_calls_of_a_hooks_callbacks_` on.

**Cost.** A hook whose callbacks can reach a collective call no longer overlaps with the backward pass. That was not timed. If such a callback waits for a later bucket, it raises after the join timeout. At first that held for every hook in Python, which caused [TC1](TC1-a-hook-waits-beside-another-groups-call.md).
