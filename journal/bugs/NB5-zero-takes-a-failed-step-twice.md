# NB5: With `ZeroRedundancyOptimizer`, a failed step is applied twice

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** Four steps of -1 gave -5, with no error.

**Cause.** The optimizer had updated its shard when its broadcast failed, and `recover` knew only DDP and FSDP.

**Fix.** Hooks note each step's beginning and end. After a recovery, an optimizer whose step was cut short raises until its state is loaded. One that was given a closure and has changed no parameter's version is spared, since Lightning's steps fail there. A first fix went by versions alone, and [missed writes](FD1-versions-do-not-show-every-write.md). [A later rule](../half-steps.md) has replaced this.

**Test.** `python/tests/test_half_steps.py`.

**Cost.** An optimizer whose call comes before any write is refused too, unless it is given a closure. A step with a closure takes about 0.23 ms more for 1,000 parameters.
