# CA5: After a recovery, `all_reduce` returns and does nothing

**State:** mended.

**Found by.** The testing of the Python client and the PyTorch backend.

**How it showed.** A step failed inside `_coalescing_manager`. After `recover`, ranks kept their own inputs.

**Cause.** The manager has no `finally`, and left the group queueing its calls.

**Fix.** `recover` ends that for each of Graywire's groups.

**Test.** `test_a_recovery_ends_the_coalescing_that_an_error_left_open`.

**Cost.** None.
