# A rig for agents at size

## The question

The design in which both ends of a link count its frames had never run among many real ranks. Before 65 machines are borrowed for 4,096, nine of them can show whether the rig works where it will run: do 16 agents fit beside 64 ranks on eight cores, do their frames stay out of the tunnels, and do trains cross those whole?

## The rig

    NICS=8 DIR/spread HOST,... INDEX 65 DIR --keep OUT '8:2000000:200:20:resync:storm@32,leaf@8,power:AGENTS=on'

Each server has a leaf of its own, in another namespace of its machine, with an agent at each end of its eight cables. A bridge passes on no frame of theirs, so none enters a tunnel.
Each onset is timed to the agent's verdict, to a rank's, and until half, 90% and all of the servers have left. A verdict on a healthy link is listed as late for a fault that has ended, or as on a link that had none.

| How a cable loses frames | The agents' cores for a server, on one busy machine | |
|---|--:|---|
| Two veths, with `nft` passing frames between them, as `measure.py` had | 0.40 to 0.45, among 3 servers | Nine servers on eight shared cores made no step |
| **One veth, and an eBPF program ahead of the agent's while a fault lasts** | 0.20 to 0.28, among 9 | They did |

Those figures only guide, since others had the same cores. `nft` cannot drop on a single veth, because the agent counts a frame before `nft` sees it. The first way is `benchmarks/machines/network.py` at `1e806cca`.

A cable carries trains whole, unless it is to be struck. **They cannot cross these machines' tunnel whole:** it is a `tun` device with no offload, so the kernel cuts each train into datagrams before it.

## On nine machines of eight cores

That is 65 servers of 8 ranks and 8 NICs, with steps of 2 MB and a deadline of 20 s. The build is `1127d2bc`, a release without LTO. **Each column is one run** on the same machines, but for the first, which is two. No element was wrong.

| | Agents, and the ranks' defaults | Agents, and the hosts' detection off | The same, with agents on two servers of each machine |
|---|--:|--:|--:|
| A step among the faults, at the median | **None ended** | 4.6 s | 0.5 s |
| A server's packets a second, at the start | 1,490 and 1,900 | 415 | 819 |
| Of 32 onsets, within 200 ms: the agent's verdict | | 32 | 32 |
| A rank's verdict | | 25 | 32 |
| The median server had left | | 25 | 32 |
| **All senders had left** | | **0** | **31** |
| Gray links, at the median: the agent; all senders | | 69; 872 ms | 54; 102 ms |
| False verdicts | One, by a host | 0 | 0 |
| The agents' share of a machine | 48% | 47% | About 14% |
| The machines' echoes: the median; the slowest 1% | 14; 1,500 ms | 4; 199 ms | 5; 3,294 ms |

In the second column a server that lost power failed one step, and a good one came 3.8 s after its restart. In the third, all eight links of a sick leaf were named within 200 ms, but the last server left seven of them at one moment, after 780 ms.

- **The agents' verdicts are in time, and the last sender is late for want of a core.** That is an inference from the last two columns, and from [keeping each server on its own core](#a-core-for-each-server). A real machine has one agent and not sixteen, so this rig overcharges them. Their 80,000 frames a second on each server's cables are the cost: the profile is flat, and in the kernel.
- **With its defaults, that build made no step.** Its machines sent about 20,000 packets a second, of 150 bytes on average, and their tunnels overflowed.

## A core for each server

Agents run at the highest priority, so the kernel may crowd the ranks onto the cores that have none. Nine other machines ran these jobs once each, in this order. The build is `801dd0d3`, and no element was wrong.

| 32 onsets | Detection off, and the agents pinned | Nothing pinned | **Agents and ranks pinned** | Defaults, and the agents pinned | Hosts alone, not pinned |
|---|--:|--:|--:|--:|--:|
| A step among the faults | 5.7 s | 4.4 s | 0.93 s | None ended | 2.4 s |
| Within 200 ms: the agent's verdict | 31 | 32 | 32 | 32 | |
| A rank's verdict | 25 | 27 | 31 | 18 | 2 |
| 90% of the servers had left | 5 | 2 | 27 | 0 | 0 |
| **All senders had left** | **0** | **1** | **14** | **0** | **0** |
| All had left within 2 s | 30 | 29 | 32 | 0 | 17 |
| Gray links, at the median: all senders | 814 ms | 933 ms | 231 ms | Never | 2,297 ms |
| Verdicts on healthy links | 0 | 0 | 0 | 0 | One, 180 ms after its fault |
| A server's packets for each MB | 2,583 | 2,057 | 731 | 14,475 | 5,436 |
| Of which hosts' probes | 0 | 0 | 0 | 53% | 82% |
| The most that a machine had stolen | 46% | 33% | 8% | 59% | 35% |
| Echoes: the median; the slowest 1% | 6; 403 ms | 6; 113 ms | 7; 121 ms | 10; 1,324 ms | 35; 371 ms |

To pin only the agents gained nothing, and was taken out again. `PIN=on` is the third column. Its machines also had less stolen, so one run does not show how much of its gain is the pinning's.
With the defaults, 85% of the first packets were still the hosts' probes, and a job that was to be idle failed its only step. So no idle second was measured at this size.

**A server sent to 284 to 351 of the job's 520 NICs** during a storm, at the median. The rig's tables of neighbours are static. A real one holds 1,024 by default, so one subnet of 4,096 NICs [should have a larger one](../docs/networking.md#large-subnets). No job has been run with a full table.

The two sets of machines took 14 core-hours.
