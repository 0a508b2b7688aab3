# NC6: The plugin asks for a flush that the GPU may not have

**State:** mended.

**Found by.** Reading the plugin against NCCL's source.

**How it showed.** By reading: `cuFlushGPUDirectRDMAWrites` needs a device attribute, which was not looked at.

**Cause.** It was called for every flush that NCCL asked for.

**Fix.** A GPU that orders such writes itself gets none. One that can do neither gives an error that says to unset `GRAYWIRE_GPU_DIRECT`. The flush still blocks.

**Test.** `a_gpu_is_flushed_only_if_it_needs_that_and_can_be` in `crates/nccl/src/gpu.rs`, on a fake driver.

**Cost.** Two or three queries of the driver for each flush.
