# FD5: An FSDP2 on another backend keeps a failed step's microbatches

**State:** mended.

**Found by.** A tester of the first fix of NB9.

**How it showed.** Four steps of -1 gave -4.5, with no error.

**Cause.** Between microbatches it looks idle, so it was not reset.

**Fix.** One that has unsharded gradients is reset too.

**Test.** `python/tests/test_half_steps.py`.
