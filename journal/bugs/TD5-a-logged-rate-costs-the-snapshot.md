# TD5: A logged rate costs the snapshot

**State:** mended.

**Found by.** The testing of `train` and the launcher, on `f1905124`.

**How it showed.** The checkpoint's step reached only a rate that was summed and printed. Each fault went back to `start`.

**Cause.** Any call of PyTorch's was taken to put its argument in the state.

**Fix.** A value is followed through `torch.tensor` and a sum or a broadcast.

**Test.** `test_td5_` in `python/tests/test_train_checkpoints.py`.

**Cost.** None.
