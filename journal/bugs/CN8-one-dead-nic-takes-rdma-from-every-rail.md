# CN8: One NIC that is down takes RDMA from every rail

**State:** mended.

**Found by.** The testing of the connectors.

**How it showed.** Under `NCCL_SOCKET_IFNAME`, one host's first NIC was down at the start. No rail carried RDMA, and with `GRAYWIRE_GPU_DIRECT` the job failed.

**Cause.** That NIC was left out, so the rest shifted and were paired with the wrong rails.

**Fix.** [CN7](CN7-a-nic-that-was-down-at-the-start-is-never-used.md)'s.

**Test.** `a_nic_that_had_no_carrier_at_the_start_is_taken_back` in `tools/cli/tests/network/nccl.rs`, and `a_nic_that_is_down_keeps_its_place` in `crates/nccl/src/plugin.rs`.

**Cost.** None.
