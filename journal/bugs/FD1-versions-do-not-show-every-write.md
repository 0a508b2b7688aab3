# FD1, FD2: A step that was cut short is repeated if its writes raised no version

**State:** mended.

**Found by.** A tester of the first fix of NB5.

**How it showed.** Muon took its momentum twice, and ZeRO with fused or compiled kernels its whole step, with no error.

**Cause.** The guard looked only at the parameters' versions.

**Fix.** It refuses any step that was cut short outside a closure. Under `torch.compile` it looks only at PyTorch's distributed optimizers, since looking breaks the graph. [A later rule](../half-steps.md) has replaced this.

**Test.** `python/tests/test_half_steps.py`.
