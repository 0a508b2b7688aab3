# NB4: After `recover`, an old DDP's backward pass is not summed

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** A loop recovered between its forward and backward passes, and each rank went on with its own gradient.

**Cause.** The recovery removed the reducer's hooks, and refused only forward passes.

**Fix.** DDP's forward pass marks its outputs, whose backward pass raises if a recovery has come since. A first fix guarded the parameters instead, which old and new graphs share, and [failed both ways](FD3-the-guard-on-parameters-fails-both-ways.md). [A later rule](../half-steps.md) has replaced this.

**Test.** `python/tests/test_half_steps.py`.

**Cost.** None.
