# E11: InfiniBand ports that require a GRH get none

**State:** mended, by the specification. It has not been run on InfiniBand.

**Found by.** A reading of rdma-core and NCCL beside the code.

**How it showed.** It was only read. On a port with `IBV_QPF_GRH_REQUIRED`, no queue pair should connect.

**Cause.** Only RoCE's queue pairs had a global header.

**Fix.** All have one, which every InfiniBand port accepts. To go by the port's own flag would miss a peer that needs one. Routers between InfiniBand subnets are still not supported.

**Test.** `a_peer_on_infiniband_is_addressed_by_its_gid_as_well_as_its_lid` in `crates/verbs/src/queue_pair.rs`. It tests a new function, so it was not seen to fail on the old code.

**Cost.** 40 bytes in each packet on InfiniBand.
