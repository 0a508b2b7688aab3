# PR8: `ShardedTensor.gather` of CPU shards asks for a GPU

**State:** open.

**Found by.** The testing of the situations of public bug reports, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Needless failure.** D63. With the usual wheel and no GPU, it raises "Found no NVIDIA driver".

- **Shown:** 2 of 2. Gloo: 0 of 2.
- **Cause:** `_plugin.py:26` claims `cuda` wherever it is built, and PyTorch's `_get_preferred_device` prefers that.
- **Fix:** claim it only where there is a driver, which NVML or `/dev/nvidiactl` tells without starting CUDA.

**Test.** `audit/repros/public/PR8-a-sharded-tensor-asks-for-a-gpu.py`.
