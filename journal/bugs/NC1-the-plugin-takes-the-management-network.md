# NC1: The plugin sends its payload by the management network

**State:** mended.

**Found by.** Reading the plugin against NCCL's source.

**How it showed.** Under the released NCCL, with `NCCL_SOCKET_IFNAME` set as clusters set it, all the payload took that interface, and nothing said so.

**Cause.** The plugin chose NICs as the socket transport does. Clusters choose theirs by `NCCL_IB_HCA`.

**Fix.** It takes the interfaces of the RDMA ports that `NCCL_IB_HCA` admits, and warns if it has to fall back.

**Test.** `test_nics_are_chosen_by_nccls_own_variables` in `python/tests/test_real_nccl.py`, and the tests in `crates/nccl/src/choice.rs`.

**Cost.** A job that relied on the old choice must name its NICs.
