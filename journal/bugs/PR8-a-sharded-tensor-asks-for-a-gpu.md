# PR8: `ShardedTensor.gather` of CPU shards asks for a GPU

**State:** mended.

**Found by.** The testing of public bug reports' situations.

**How it showed.** With the usual wheel and no GPU, it raised "Found no NVIDIA driver".

**Cause.** The backend claimed `cuda` wherever PyTorch was built for it, and PyTorch prefers any such device.

**Fix.** The claim is withdrawn when a group is made and the process has no GPU. At the import it would be too early, since scripts choose their GPUs later.

**Test.** `python/tests/test_torch_operands.py`, `test_a_sharded_tensor_is_gathered_without_a_gpu`.

**Cost.** Making a group counts the GPUs. Where NVML cannot, that starts CUDA's driver, after which forked children cannot use it. It has not run beside a GPU.
