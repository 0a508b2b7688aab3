# Z404: A sharded model gives other weights after a recovery

**State:** mended.

**How it showed.** An FSDP2 or FSDP1 model that retried a step after `graywire.torch.recover()` ended with other weights, and no error.

**Cause.** The wrappers keep parts of the failed step.

**Fix.** A recovery resets FSDP2 and refuses the others: see [models-after-a-recovery.md](../models-after-a-recovery.md).

**Test.** `python/tests/test_torch_wrappers.py`.
