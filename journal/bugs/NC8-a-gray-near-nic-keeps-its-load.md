# NC8: Over RDMA, the plugin's near NIC keeps its load while it is gray

**State:** mended.

**Found by.** Counting each rail's packets on Soft-RoCE, after the plugin was given [a device for each NIC](../a-device-for-each-nic.md).

**How it showed.** The near rail lost 0.5% for twelve steps, and its standby carried nothing. Every byte was right. Before, each message was striped over all rails, and a gray one got what it could deliver.

**Cause.** A rail is left only on a stall or an agent's verdict. A NIC can repair that loss without a stall, an agent cannot see RDMA's packets, and the plugin discards the port's loss counters.

**Fix.** The port's counters and stalls start probes, and [the plugin judges its links](../plugin-verdicts.md) by those. A link that is only slow is [NC9](NC9-a-slow-near-nic-keeps-its-load.md).

**Test.** `the_plugin_names_a_gray_link_and_takes_it_back` in `lab/rdma/tests/plugin.sh`, and the times in `crates/graywire/src/connections/links/tests.rs`.

**Cost.** Probes, while a link is in doubt or out of service.
