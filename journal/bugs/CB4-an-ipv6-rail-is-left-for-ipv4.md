# CB4: A NIC leaves its IPv6 rail for a new IPv4 address

**State:** mended.

**Found by.** The testing of [CN14](CN14-a-dual-stack-nic-is-never-taken-back.md)'s fix, `68cf631f`, which caused it.

**How it showed.** Rail 0 had only IPv6, and rail 1 IPv4. One host's first NIC got an IPv4 address too, and moved there, where no peer could reach it. Before that fix too, a NIC of such a rail that started with no address waited only for IPv4, and the plugin's error named `0.0.0.0`.

**Cause.** A rail's family was guessed from the process's other NICs.

**Fix.** It is learnt from the peers: from the membership in a job, and from each greeting in the plugin. It is IPv4 if any peer's is, so two hosts never move in opposite directions. The error names an address that the peer has.
A process that starts with both addresses on such a NIC still takes IPv4, unless the NIC is listed by its address.

**Test.** `a_nic_keeps_to_the_ipv6_of_its_rail_though_it_gets_ipv4_too` in `tools/cli/tests/network/late_nics.rs`.

**Cost.** None.
