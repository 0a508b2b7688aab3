# TC1: A hook waits beside another group's call

**State:** partly mended.

**Found by.** The testing of the fixes for training.

**How it showed.** With a hook of one's own and `find_unused_parameters`, a collective of another group in the backward pass failed at its deadline. It works on Gloo and in `7c2265bb`.

**Cause.** CB12's fix holds the backward pass at each hook, and the ranks reach the hook and that call in different orders. The old bug, wrong gradients with no error, was worse.

**Fix.** The backward pass waits only for a hook one of whose callbacks can reach a collective call (`_hooks.py`). That is read from the names in the callback's code, and in whatever those lead to. A callback that was taken to make no call raises if it makes one, on every rank, so a miss is never a wrong sum.

To queue later hooks behind the callbacks was not built. They would run on another thread beside the backward pass, and race with its own calls and random numbers.

Left: the same deadlock for a hook whose callbacks do make calls. Before CB12's fix those raced, and summed different tensors.

**Test.** `test_tc1_` and the two tests after it in `python/tests/test_torch_operands.py`. Its case `known_issue` is expected to fail.

**Cost.** Each callback is searched as it is chained. That was not timed.
