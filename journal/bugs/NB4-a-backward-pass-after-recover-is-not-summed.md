# NB4: After `recover`, an old DDP's backward pass is not summed

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** A loop recovered between its forward and backward passes, and each rank went on with its own gradient.

**Cause.** The recovery removed the reducer's hooks, and refused only forward passes.

**Fix.** The nodes that accumulate the parameters' gradients raise, until a new DDP or the bare module has run a forward pass. A new DDP's constructor is not enough, since its reducer ignores a backward pass that it did not expect. An old graph that is run after a new forward pass is not caught, because old and new graphs share those nodes.

**Test.** `python/tests/test_half_steps.py`.

**Cost.** None.
