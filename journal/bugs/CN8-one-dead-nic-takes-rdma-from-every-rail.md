# CN8: One NIC that is down takes RDMA from every rail

**State:** open.

**Found by.** The testing of the connectors, at `7c2265bb`, whose lines are cited. No fix has been tried.

D68. **3 of 3; control 0 of 3.** With `GRAYWIRE_INTERFACES` it held.

- **Trigger.** NICs are chosen by `NCCL_SOCKET_IFNAME`, and one host's first is down at the start. With `GRAYWIRE_GPU_DIRECT` the job fails beside two healthy rails. Host memory would go by UDP.
- **Cause.** `connections/mod.rs:118` leaves out NICs with no carrier, so the rest shift, and are paired with the wrong rails.
- **Fix.** Keep a matching NIC as a dead rail, as `choose_with_dead` does.

**Test.** `audit/repros/connectors/CN8-one-dead-nic-takes-rdma-from-every-rail.py`.
