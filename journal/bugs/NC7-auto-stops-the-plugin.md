# NC7: `NCCL_IB_TC=AUTO` stops the plugin

**State:** mended.

**Found by.** Reading the plugin against NCCL's source.

**How it showed.** With the verbs carrier the value was refused, though NCCL 2.32.7 takes it, for `NCCL_IB_SL` too.

**Cause.** Only -1 was known to mean no value.

**Fix.** `AUTO` means that too.

**Test.** `nccls_names_count_for_verbs_unless_graywires_are_set` in `crates/settings/src/rdma.rs`.

**Cost.** None.
