# CN14: A dual-stack NIC that starts without IPv4 is never used

**State:** mended.

**Found by.** The testing of the connectors.

**How it showed.** A NIC had its IPv6 address at the start, and got its IPv4 one just after. It was never used, and the job failed when the other died.

**Cause.** It was given the address that it had, which its peers' sockets could not reach, and never changed family.

**Fix.** A NIC that is listed by name, and has only IPv6 while a peer has IPv4 on that rail, moves to IPv4 when it gets such an address. The first fix went by the process's other NICs, which caused [CB4](CB4-an-ipv6-rail-is-left-for-ipv4.md).
One family for the whole process would have broken jobs that have a rail of each.

**Test.** The two tests named `…uses_a_dual_stack_nic_once_it_has_ipv4` in `tools/cli/tests/network/late_nics.rs`.

**Cost.** None.
