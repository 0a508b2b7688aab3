# R6: Hosts alone never leave a gray uplink or spine

**State:** partly mended. Each flow now leaves by itself, but not within 200 ms at a light loss, and not with `GRAYWIRE_PORTS`, libfabric or NCCL's plugin.

**How it showed.** In direct mode a spine at 1% cost 1.3 to 1.6 times for good, where the other spine allows 1.00, and with a dead one the job never finished. With Graywire's switches it is left in 31 ms.

**Cause.** Hosts judge only their own links, and a path had nothing to vary. The transport gave a flow that keeps losing another path number (`transport/src/path.rs`), but only Graywire's switches read it.
A plain switch chooses by the addresses and ports, and each NIC had one port.

**Fix.** The path number chooses among 16 source ports, as in PLB (`net/src/source_ports.rs`). The other 15 sockets are opened on first use, and only send. The simulator's plain switches hash such a path,
so a try may well find the same spine again. No detector changed. These are settled ratios in the simulator, on two seeds each, with eight servers of two NICs and two spines:

| Fault | Steps | Before | After |
|---|---|---|---|
| A spine at 1% | 2 MiB at 10 Gbit/s | 1.33, 1.25 | 1.10, 1.10 (and 1.09, 1.14 on two more) |
| At 0.5% | | 1.24, 1.21 | 1.13, 1.18 |
| At 10% | | 2.85, 2.83 | 1.11, 1.11 |
| One uplink at 0.5% | | 1.19, 1.15 | 1.10, 1.11 |
| A spine at 0.5% | 512 KiB at 1 Gbit/s | 1.23, 1.06 | 1.27, 1.06 |
| At 10% | | 2.96, 3.39 | 1.35, 1.23 |
| Dead | | No step ends | 1.23, 1.19 |

In seeds 0 to 5500 of `campaign --direct`, 38 leave a healthy link or name the wrong rank, where 48 did, and none of them is new. 72 miss the 200 ms, where 73 did.
When all links begin to lose 1% at once (X3503), one was left in 7 of 30 runs, where it was in 10.

**What is left.**

- *The 200 ms, and with small steps the 15%.* A flow moves after two losses, which at 0.5% take 400 of its own frames, and with two spines it needs two tries on average. It goes back to its first port after 10 s, and must then learn again.
  Nothing is ever out of service, so the judge still says "never routed around". To be quicker, hosts would have to probe each port of each pair, since a hash tells nothing of one flow from another's. That was not tried.
  Nor was it traced why the smaller steps cost 1.2 once a dead spine has been left.
- *Probes keep to the first port.* So a NIC whose reflectors all lie beyond the faulty spine can still be blamed for it: seeds 238 and 2466, but no longer 521, 725 and 1491.
- *With `GRAYWIRE_PORTS` no other port is opened,* since the range may have none to spare, and a firewall may drop what comes from outside it. Libfabric's endpoints have one port too, as have the NICs of NCCL's plugin. The simulator models none of these.
- *A firewall that admits only the first ports* now makes losses stall a job: [X5603](X5603-a-firewall-that-admits-only-the-first-ports.md).

**Test.** `lab/sim/tests/hosts_alone.rs`, `flows_leave_a_spine_that_loses_much_or_everything`; `tools/cli/tests/network/main.rs`, `a_job_goes_round_a_spine_that_drops_what_one_port_sends`, with real ranks;
and `each_path_leaves_from_a_port_of_its_own`, beside the code. What is left: `known_issue_a_gray_spine_is_never_left` and `known_issue_small_steps_are_slow_to_leave_a_spine_that_loses_little`. No real switch's hash was tried.

**Cost.** Up to 15 more descriptors and ports for each NIC of a rank, except on loopback. A loss of any cause can move a flow, which may reorder its frames once, and for 10 s its acknowledgements may not share datagrams with payload.
The speed of real ranks was not measured. Formats are unchanged.
