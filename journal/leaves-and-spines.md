# Failover on Linux leaves and spines

The brief's promises had been shown on the emulated fabric, and for agents on one bridge. `benchmarks/fabric/measure.py` measures them on routed leaves and spines of network namespaces, which run FRR.
The rig is `python/checks/fabric`.

## How it judges

- **By the wire.** Every cable passes through one namespace, where an eBPF program counts payload and drops single frames. The counters are read every 5 ms. A way has been left once no payload enters it for 0.4 s.
- **A lull can flatter that,** so the verdict's time counts if it is later. An idle link is timed by the verdict of its own server alone.
- **A way that never carried payload is an error.** With one leaf on each rail no uplink carries any, and an earlier rig passed them all.
- **Late verdicts and false ones are added up** against the 1 in 100.
- **Each job strikes a link once,** and then all start afresh, so that no hold-down has grown.
- **It says how busy its cores were.** Near 100% a step's cost says nothing about links. All agents share one kernel, so each frame runs every agent's tracepoints, and a sender pays for the wire. A port's cost is
  therefore measured apart, on plain veth pairs between two agents (`ports`).

## The baseline

All figures are for the default shape: 4 servers of 2 NICs and 2 ranks, 4 leaves, 2 spines, 40 Mbit/s, an MTU of 1,500, and steps of 512 KiB with no pause. A NIC then sends about 1,200 frames of payload a second, so
**to an agent these links are nearly idle.** Each cell gives the onsets that were left in time, and the range of the runs' medians in ms. In time means 200 ms, or 1 s for hosts alone against an uplink or a switch.

The first two columns are from an otherwise idle machine of 32 virtual AMD EPYC cores, with eight rigs at once on four cores each, three times for each commit in turn. The cores of a busy rig were 71 to 93% busy.
Some series ran out of time, so the counts differ.

| | `7b8df9d9` | `7f7fec3b`, which [withdraws uplinks](uplinks.md) | `7b8df9d9` on four cores of a machine at a load of 25 to 110 |
|---|---|---|---|
| **Agents:** gray | 32 of 32; 69 to 93 | 48 of 48; 76 to 105 | 8 of 8; 78 |
| Gray, idle | 24 of 24; 60 to 71 | 24 of 24; 56 to 71 | 6 of 8; 123, on full cores |
| Dead | 12 of 12; 105 to 115 | 12 of 12; 112 to 116 | 8 of 8; 116, and **one false reroute** |
| Dead, idle | 24 of 24; 102 to 104 | 24 of 24; 102 to 103 | |
| Runs of 8 | 12 of 12; 94 to 137 | 12 of 12; 113 to 145 | 8 of 8; 126 |
| Growing | 8 of 8; 115 to 119 | **2 of 4;** 168, at worst 286 | 7 of 8; 116 |
| Large frames alone | | | **0 of 8,** and no verdict in 1.5 s |
| A gray uplink | **0 of 24,** never | **18 of 24;** 137 to 175, at worst 420 | 0 of 4 |
| A dead uplink | 9 of 24; 210 to 355 | | |
| A gray spine, with 1e-5 lost everywhere | **0 of 9,** never | **1 of 9;** 228 to 311, at worst 545 | 0 of 4 |
| A leaf of two hosts | | | 4 of 4; 99 |
| Flapping | Left twice, held for 1 and then 4 s | The same | The same |
| Incast, with 1e-5 lost | 10,586 drops in 30 s; no reroute | 15,337; none | 544 in 15 s; none |
| An idle port, of a core | 4.5 to 4.6% | 4.9% | 4.0%; a busy one 2.2 to 3.3% |
| **Hosts alone:** gray | **3 of 48;** 604 to 856 | **4 of 48;** 643 to 790 | 1 of 8; idle, 3 of 8 |
| Dead | 12 of 12; 116 to 129 | 12 of 12; 126 to 135 | 7 of 8; 121 |
| Runs; large frames | **0 of 12; 0 of 12** | 0 of 12; 0 of 12 | 0 of 8; 0 of 8; growing, 0 of 8 |
| A gray uplink | 2 of 12 | 4 of 12, and one false reroute | 0 of 4 |
| A gray spine | 0 of 12, and two false reroutes | 0 of 12 | 0 of 4 |
| A leaf of two hosts | 4 of 12 | 3 of 12 | 3 of 4 |
| Flapping; incast | | | Left twice; 15,513 drops in 15 s, and no reroute |

- **Hosts alone are late when two ranks share a core,** as they do here. A prober that wakes late sends few probes, and 1,200 frames a second are too few to stand in. The hosts' code is the same in both columns.
- **A spine is late by its verdicts,** whose median was 186 to 287 ms on either commit, since the last of four must come. On the busy machine, with no background loss, the newer code left 8 spines of 8 in time (141 ms), and 7 dead uplinks of 8 (160 ms).
  The background's rule costs the wire time for every probe, which may be the cause. It was not traced.
- **The cost of a step was not measured,** in effect. It ranged from 0.8 to 1.8 with agents, on cores that were too busy for it to mean anything.
- The false reroute under agents was not traced. No hour was run, and no row has its 300 onsets.

## The wire

The wire was first nftables, which sent each frame again by `fwd`. That ran the two tracepoints of every agent on the kernel, at about 100 ns each, on the first sender's time.
With a leaf of 32 hosts a probe cost 10.3 µs beside 34 agents, 3.5 µs when they loaded no eBPF, and 2.5 µs on a plain veth. No real cable does that, and it also made rigs that ran side by side slow each other.
`wire.c` now hands the frame to the far end by `bpf_redirect_peer`. An onset is one write to mapped memory, so its time is exact. **Figures from before and after that do not compare.**
