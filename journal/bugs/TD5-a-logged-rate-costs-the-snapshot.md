# TD5: A logged rate costs the snapshot

**State:** by design. The step must be in `ignore`.

**Found by.** The testing of `train` and the launcher, on `f1905124`.

**How it showed.** The checkpoint's step reached only a rate that was summed and printed. Each fault went back to `start`.

**Cause.** Any call of PyTorch's was taken to put its argument in the state.

**Fix.** For a while a value was followed through `torch.tensor` and a sum or a broadcast. [All that a step can reach must now match](../three-rules-of-recovery.md#a-snapshot-is-a-cache-and-misses-on-any-doubt), so the snapshot misses until `ignore` names that value.

**Test.** `test_td5_` in `python/tests/test_train_checkpoints.py`.

**Cost.** None.
