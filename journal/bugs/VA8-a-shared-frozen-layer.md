# VA8: A DDP is refused because another shares a frozen layer

**State:** mended.

**Found by.** The testing of [PY3](PY3-ddps-python-hooks-outlive-a-recovery.md)'s fix, which caused it.

**Cause.** A wrapper that a recovery had spared was retired once another took any of its parameters.

**Fix.** Only parameters that are trained count, and only until the spared wrapper is known to have run.

**Test.** `test_wrappers_that_share_only_a_frozen_layer_both_go_on`.

**Cost.** None.
