# CN14: A dual-stack NIC that starts without IPv4 is never used

**State:** open.

**Found by.** The testing of the connectors, at `7c2265bb`, whose lines are cited. No fix has been tried.

D68, D240, D41. **4 of 4; control 0 of 4.** The library too (1 of 1).

- **Trigger.** A NIC has its IPv6 address, and gets its IPv4 one just after the start. When the other NIC dies, the job fails.
- **Cause.** `net/src/interface.rs:94` takes the IPv6 address, which peers' sockets cannot reach, and line 137 never changes family.
- **Fix.** Choose one family for the process. A NIC that lacks it is a dead rail.

**Test.** `audit/repros/connectors/CN14-a-dual-stack-nic-is-never-taken-back.py`.
