# PY15: An interrupted `recover` leaves FSDP2 as it was

**State:** mended.

**Found by.** The testing of the Python client.

**How it showed.** A signal handler raised in the last moments of `recover`. `has_failed()` was false, and the run ended with other weights.

**Cause.** The wrappers are reset after the resync, and nothing guarded that.

**Fix.** Any exception but Graywire's own fences the rank in every group, until the next recovery.

**Test.** `python/tests/test_errors.py`, `test_a_recovery_that_is_interrupted_once_the_ranks_have_met_must_be_made_again`.

**Cost.** None.
