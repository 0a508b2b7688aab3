# R6: Hosts alone never leave a gray uplink or spine

**State:** open.

**How it showed.** In direct mode a spine at 1% cost 1.3 to 1.6 times for good, where the other spine allows 1.00. With Graywire's switches it is left in 31 ms.

**Cause.** Hosts judge only their own links, and a path has nothing to vary: a plain switch chooses by the addresses and ports, and each NIC has one port.

**Fix.** None has been built. The transport already gives a flow that keeps losing another path number (`transport/src/path.rs`), but only Graywire's switches read it. For a plain switch it would have to become another source port, as in PLB,
or IPv6's flow label. That takes several sockets for each NIC, more ports in the firewall's range, and simulated switches that hash them. Nor would it keep the 200 ms for every flow: each finds a clean spine by trial, and only once it has lost two frames.
That was measured with the simulator's own switches standing in for ones that hash a port, and `detection = "host"`. A spine at 0.5 or 1% then cost 1.00 to 1.04 times, but was not left by every flow in any of four runs.

**Test.** `lab/sim/tests/hosts_alone.rs`, `known_issue_a_gray_spine_is_never_left`.

**Cost.** None.
