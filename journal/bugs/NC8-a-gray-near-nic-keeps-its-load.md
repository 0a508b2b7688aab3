# NC8: Over RDMA, the plugin's near NIC keeps its load while it is gray

**State:** open.

**Found by.** Counting each rail's packets on Soft-RoCE, after the plugin was given [a device for each NIC](../a-device-for-each-nic.md).

**How it showed.** The near rail lost 0.5% for twelve steps, and its standby carried nothing. Every byte was right. Before, each message was striped over all rails, and a gray one got what it could deliver.

**Cause.** A rail is left only on a stall or an agent's verdict. A NIC can repair that loss without a stall, an agent cannot see RDMA's packets, and the plugin discards the port's loss counters.

**Fix.** None yet. The plugin must follow the machine's verdicts, with probes to confirm what the counters suggest.

**Test.** `known_issue_a_near_rail_that_is_slow_but_never_stalls_keeps_its_load` in `crates/rdma/tests/carrier/rendezvous.rs` is expected to fail. It slows the rail by a delay, since the simulated NIC stalls under loss.

**Cost.** None.
