# PL11: One paused peer stalls every other connection

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** While one peer was stopped, connections between healthy processes stood for 2.5 s in every 3, and healthy links were named.

**Cause.** A search checks pairs of NICs across rails. With no route, the kernel takes such an address for a neighbour, and holds the datagram for 3 s while it asks by ARP. That counts against the socket that all sessions share. The blocked sessions then searched too.

**Fix.** No datagram that would wait for ARP enters a shared socket (`crates/net/src/neighbours.rs`), in the plugin or the library. A peer that is silent on every rail gets no probes, and what a process's own full socket drops is not held against its link. See [the design](../plugin-crowds.md).

**Test.** `tools/cli/tests/network/nccl/stalls.rs`, and `a_paused_peer_is_sent_no_probes` and the test after it in `connections/links/tests.rs`.

**Cost.** A path that no route names is first used some tens of milliseconds later, or seconds if many such addresses do not answer. A neighbour of IPv6 that has gone can still hold a socket's room.
