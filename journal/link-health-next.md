# What link health still needs, and in which files

The aim is that 99 gray links in 100 are left within 200 ms among 4,096 real ranks, uplinks too, for 1% of a core. [The rig](leaves-and-spines.md) measures it, switches [withdraw their uplinks](uplinks.md), and the agent [rests](quiet-agent.md).
[Much of 1 to 4](frames-as-evidence.md) has been built, which says what is left of them, and so have [5 and 6](sick-switches.md). The pieces touch different files, so they can be done side by side, except that 3 needs 2, and 7 comes last.

| | Piece | Files | Judge it by |
|---|---|---|---|
| 1 | **Hosts' probes yield** to work that wants the core | `graywire/src/driver` (a new file that reads idle time and the cgroup's quota), `nic/src/monitor.rs`, `probe/src/activity.rs`, `docs/guarantees.md` | `benchmarks/race` for the gain, and `--watch hosts gray dead`, busy and `--idle`, for the price |
| 2 | **One input for the hosts' detector,** on a thread of its own | `nic/src/monitor.rs`, `probe/src/prober/{mod,payload}.rs`, `graywire/src/machine` | The same, with `--ranks 1` and `2` |
| 3 | **Hosts count their transport's frames** | `transport/src/ack.rs`, `probe/src/{traffic,judge,sequential_test}.rs` | `runs`, `large` and `growing`, which hosts now miss altogether; then LE1, BU28, OF3, OG4, Z2701 and BU25 |
| 4 | **Tell the senders first,** and the planner once | `transport/src/ack.rs`, `multipath/src/{health,gossip,news}.rs`, `docs/wire-transport.md` | The simulator at 16,384 ranks, with ranks that wait for a core |
| 5 | **A quicker way off an uplink** | `agent/src/uplinks`, `agent/src/linux/routes.rs` | `uplink cut spine` |
| 6 | **Cheaper idle probes, and large frames** | `agent/src/linux/packet.rs`, `agent/src/port/probing.rs` | `ports --idle`, `large`, and `leaf` with `--servers 32 --per-leaf 32` |
| 7 | **Delete** what those replace, and run at size | `probe`, `graywire/src/machine`, `multipath`, `benchmarks/machines` | 300 onsets a row; an hour of `incast`; 4,096 ranks |

1. A trial that switched to `Watch::OnLoss` below a quarter of an idle core took a computing rank's probes from 17 to 32% of a core to 2.4%. It should want a whole spare core, and take the lesser of the affinity's idle time and what `cpu.max` leaves.
   With no free core the clock starts at the first payload, which the rig can already see, but does not yet report. Do 3 as well: on crowded cores hosts already leave only 1 gray link in 14 in time.
2. The prober now takes a dozen kinds of call from the thread that sums. Give it one value for each interval: frames sent to each peer, frames known to be lost, and whether a queue explains them. The election in `machine` then picks a thread, not a rank.
3. A host sees whole paths, so keep a `Score` for each peer's NIC and one for the sum. A link is to blame when its sum is bad with the worst peer left out. That also keeps a spine's loss from a healthy link (BU25), and lets flows share what they learn of a source port (R6, BU29).
   The agent's `Score` and `Damping` are the ones to use.
4. Only 21 to 46 ranks send to a NIC in the plan for 512 servers. Put a versioned mask of the server's faulty rails in each acknowledgement, and send one unasked by a healthy NIC. A rank reads these before it sends.
5. FRR takes 76 ms of the 200 on the way up, and 127 on the way down. [Two bridges](uplinks.md#what-is-left) for that time are untried, and so is a later FRR.
6. A probe costs 1.9 µs on a veth, nearly half of it in the receiver's stack. A real NIC with UDP segmentation could send a train for the price of one, but a veth would carry that as one frame, so it needs hardware to test.
   At 1,200 large frames a second, 0.5% of them is 6 losses a second. Only full-size probes can find that in time, and they need a faster link than the rig's.

Not looked at: LK10, which is the planner's, and OE6 and OF5, which need rails to be found from the routes. NCCL's plugin follows the agent through `Session::handle_agent`, and has no source ports.

**The rig needs cores.** Give each rank one, and each 8 idle ports another, or a step's cost means nothing. All agents on one kernel run each other's tracepoints, so a leaf of 32 hosts is better measured on separate machines.

Hosts with `GRAYWIRE_DETECTION=off` do not yet steer by source port: [that change was undone](uplinks.md#hosts).
