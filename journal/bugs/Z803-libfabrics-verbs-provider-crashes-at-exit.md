# Z803: libfabric's `verbs` provider crashes at exit

**State:** mended.

**How it showed.** With `GRAYWIRE_LIBFABRIC=verbs,trusted` and libfabric 1.17 on Soft-RoCE, a rank got SIGSEGV inside libfabric as its endpoint was closed, in 3 runs of 9. No RDMA hardware was used.

**Cause.** Not found.

**Fix.** The provider is refused, and the error names `GRAYWIRE_CARRIER=verbs`, which [replaces it](../rdma-carrier.md).

**Test.** `crates/settings/src/rdma.rs`, `says_what_would_be_right`.
