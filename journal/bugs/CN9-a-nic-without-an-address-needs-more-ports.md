# CN9: A NIC with no address needs more ports than documented

**State:** open.

**Found by.** The testing of the connectors, at `7c2265bb`, whose lines are cited. No fix has been tried.

D284, D47. **4 of 4; control 0 of 4.** The library too (1 of 1).

- **Trigger.** `GRAYWIRE_PORTS` has two ports a process, and one NIC has lost its address. No connection or rank can start there.
- **Cause.** The dead rail binds the unspecified address, which takes a port on every NIC: `connections/driver/pools.rs:39`, `driver/start.rs:195`.
- **Fix.** Bind it when it has an address, or document the further port.

**Test.** `audit/repros/connectors/CN9-a-nic-without-an-address-needs-more-ports.py`.
