# X6106: A replacement never gets the buffers that DDP hands out only at first

**State:** mended.

**Found by.** An independent tester of the Python clients.

**How it showed.** With PyTorch 2.16's `forward_sync_buffers=False`, DDP gives every rank rank 0's buffers when it is made, and never again. A replacement kept its own constant buffer, which was not persistent, and so ran another model than the rest, with no error.

**Cause.** `train` took a constant for each rank's own unless DDP broadcast buffers at every step.

**Fix.** A buffer that wrapping has written to, as its version shows, is shared too, and so is handed over. DDP keeps no attribute that would say so.

**Test.** `python/tests/test_train.py`, `test_a_constant_that_ddp_hands_out_only_at_first_reaches_a_replacement`.

**Cost.** None.
