# T1, W5, W10: `train` loses buffers, or cannot roll them back

**State:** mended.

**How it showed.** A fresh rank 0 overwrote the survivors' non-persistent buffers (T1). Rank 0's statistics of the last step died with it
(W5). A buffer whose shape changed in the failed step ended the job, or was corrupted (W10).

**Cause.** Only `state_dict()` was handed over; DDP shares rank 0's buffers only in the next forward pass; and the rollback was a `copy_`.

**Fix.** Every buffer is handed over, but for a non-persistent constant that DDP leaves alone. Buffers that DDP shares are broadcast before
the optimizer steps. `Snapshot` restores any shape, buffers that were absent, and extra state. Until some rank has been wrapped, a
replacement keeps the weights that its script made, so rank 0's are the first whoever dies.

**Test.** `python/tests/test_train.py`, `test_buffers_are_handed_over_and_rolled_back_whatever_becomes_of_them`, and the two tests after it.

**Cost.** One more broadcast of the buffers in each step. After `train`, every rank has rank 0's running statistics if DDP shares them.
