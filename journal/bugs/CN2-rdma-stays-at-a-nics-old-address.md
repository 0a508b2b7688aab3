# CN2: The plugin's RDMA stays at a NIC's old address

**State:** open.

**Found by.** The testing of the connectors, at `7c2265bb`, whose lines are cited. No fix has been tried.

D68, D240. **3 of 3; control 0 of 2.**

- **Trigger.** A NIC gets another address, or its first just after the start (one of the three). That rail carries no RDMA again: "it has no GID for" the old address. With `GRAYWIRE_GPU_DIRECT`, the other rail's death then ends the job.
- **Cause.** `connections/driver/mod.rs:293` moves the sockets and the greeter, and never calls `VerbsNic::renumber`, as `driver/core.rs:387` does.
- **Fix.** Call it.

**Test.** `audit/repros/connectors/CN2-rdma-stays-at-a-nics-old-address.py`.
