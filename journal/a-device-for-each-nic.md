# NCCL's plugin under NCCL itself, with a device for each NIC

No GPU, RDMA hardware or physical NIC was used. The evidence is the released NCCL 2.32.3 on a stand-in for CUDA, a simulated NIC, and Soft-RoCE.

## The problem

The plugin had been tested by a C program that imitates NCCL's proxy, and once on one GPU. Neither shows what NCCL *decides*. Run under the real library, for two servers of eight H100s and eight NICs of 400 Gbit/s, `738e2c86` showed this:

- NCCL saw one device with no PCI path, and attached it to the first processor. It planned 8 rings of 20 GB/s, and every ring entered by one of that processor's four GPUs. With GPUDirect and true paths it plans 8 of 48.
- With `NCCL_SOCKET_IFNAME` set to the management network, as clusters set it, 100.0% of the payload took that network. Nothing said so.
- A killed peer was not noticed in the 2 s that the benchmark waits, and by the code not for 300 s.

## The rig

| Choice | Why | The other way |
|---|---|---|
| Overwrite `cuda*` functions in the loaded library, by its symbol table | CUDA's runtime is linked in statically | A fake `libcuda.so.1` under the real runtime needs the driver's private export tables. `lab/gpu-emulator` is such a library, for a kernel that is our own and calls the driver directly, so the two share no function |
| Set NCCL's own pointers to NVML's functions | It then looks for no library | A second shared object |
| The rank is a library that Python calls | The wheel's plugin needs Python's symbols. It was first a program, and passed with Cargo's copy of the plugin, but could not load the wheel's | Build and test a copy that most users do not run |
| One thread plays all the channels, and it is the caller's | 16 ranks of 16 channels would be 256 spinning threads | A thread for each channel, as on a GPU |
| A function with no stand-in ends the process, by name | Nothing succeeds by accident | Return 0 from all 590 |
| A `/sys/class` of the test's own | NCCL's sockets and the plugin read the same tree, so their plans can be compared, and the product has no hook for tests | Naming the NICs in `NCCL_TOPO_FILE` would have placed them whatever the plugin said |
| For GPUDirect's plan, NCCL dumps the machine as it found it, and gets that back with `gdr="1"` | The paths and speeds are still the plugin's | A wrapper that changes the reported properties |

Two things were missing at the first run, and both were null pointers: `cuCtxGetCurrent`, and an answer of "not supported" from the rest of NVML. The third run's sums were right.
A job of 16 ranks takes about 115 core-seconds, 70 of them in user mode, where a plan with GPUDirect takes under 7 s of wall time for four starts. The difference is put down to NCCL's search, which does not end early when no perfect plan exists.
The benchmark's old trick of calling NCCL's socket transport from the C program, by its offset in the library, is gone.

## What NCCL is shown

| NCCL's plan for one server | One device | A device for each NIC | NCCL's sockets |
|---|---|---|---|
| Through host memory | 8 x 20 GB/s, by GPUs 0 to 3 | 8 x 20, by NICs 0, 3, 4 and 7 | The same rings |
| With `gdr="1"` | Not run | 8 x 48, each by one GPU's own NIC | The same rings |
| The same with a NIC down | Not run | The same rings | Not run |

A wrong guess: that true paths alone would put all eight NICs to work. Without GPUDirect every path crosses a processor, and NCCL uses two NICs on each, for its own sockets too.

A link that is down has no speed in `/sys`, and one that has trained low has a wrong one. The options were `ethtool`'s supported modes, which overstate a port that is cabled for less, and the fastest NIC of the same PCI model, which was chosen.
Devices have their interfaces' names, and not their RDMA devices': NCCL matches devices by name across plugins, and its own GIN plugin may number them otherwise.

## The near NIC

| Option | For | Against |
|---|---|---|
| Go on striping each message over all NICs | No change | Seven eighths of a GPU's bytes would cross a processor. One user of NCCL measured 70 Gbit/s so, against 400 |
| A preferred NIC in each message, with new rules in the scheduler | One session for each peer | A second scheduler inside the first |
| Near until its window is full, and then spill | Simple | A busy receiver fills the window too, so it would always spill |
| Spill while the transport repairs losses | Needs no standby's measure | Blind to a link that is slow and loses nothing |
| **A session for each near rail, in which that rail is the only home** | The scheduler already does this for a rank with one NIC among eight: shares, stalls, an even spread of detours, and the return | It judges a path only against other rails, and idle ones have no measure |

So one piece in 128 is also sent by a standby. At first that was whichever the scheduler would divert to, which is never one that it has found slow. So on busy cores standbys dropped out one by one and for good, until three of seven had all of a dead NIC's load.
The test of sharing passed five times, and then failed twice at a load of 1,000. The copy now goes to the path that has gone longest without a message.
Healthy, the near NIC sent 99.2% of a server's bytes. A link that is slow from the first byte is not relieved by this, since the scheduler spares a NIC that runs at the best rate that it has seen.

Over RDMA the receiver grants, so both ends change rail together with no new message. Rails are in four sets: the near one, its PCIe switch's, its processor's, and the rest. Payload is shared within the first set that has a sound rail, nearer sets are tried again with the old back-off, and the next set is kept connected.
On a server with a switch for each NIC, a dead NIC's load is so shared among three. In virtual time the standby carried no packet after its check, and no message waited 22 ms when the near rail died or lost 0.5%.

## LL128

It matters only where a NIC writes a GPU's memory. Through host memory NCCL never chose it, at nine sizes from 1 KiB to 64 MiB, and bytes land in order there anyway.

| Option | Against |
|---|---|
| The plugin sets `NCCL_PROTO` itself | `setenv` is unsafe among NCCL's threads. Ranks on unlike servers would disagree, and hang. NCCL may read its variables by a plugin |
| Keep polled buffers to the near NIC | The plugin cannot tell LL128's from LL's, and both would have no failover |
| Offer no GPUDirect unless it is ruled out | A user who asked for it would get host memory's speed, and perhaps not notice |
| **Refuse to start, and name the variable** | One more variable to set. It also takes LL128 from communicators within one server |

## A killed peer

| Option | Against |
|---|---|
| ICMP's "port unreachable", as `connect` uses | Linux sends six and then one a second to each address, and repeats of payload would use them up. A firewall gives the same answer |
| A shorter deadline | A paused peer is not dead |
| A TCP `connect` whenever the peer is silent | A firewall that rejects looks like a death, unless each rail's past answers are kept |
| **Idle TCP connections, whose close by the peer's kernel is a hint** | Four descriptors a session, and a TCP port |

Only an orderly close counts, and then only if a keep-alive goes unanswered for half a second, since a proxy may close an idle connection. The first build took 1,562 ms to an error and an abort, against 584 ms for NCCL's sockets: the last close waited a second for the dead peer to acknowledge it.

## One outcome for each step

`commit_step` is a vote by one all-reduce of one byte. It first carried the step too, until a test showed that the library compares steps itself. A vote that fails has failed on every rank, so that is a "no" too. The part that needs a GPU is the wait for the stream, which polls so that a hung kernel cannot hold it. It has met only fakes.
A context manager that turns exceptions into votes was not built: it would also swallow the program's own bugs.

## Figures

All are from `benchmarks/nccl/ring.py`, with one rank on each of two servers, on three cores of a machine whose load was 30 to 240. Two stretches of one healthy state differed by up to 2.7 times, so only large ratios mean anything.

| ms; a release build of `8bfafd20`, three runs | The plugin | NCCL's sockets |
|---|---|---|
| 4 KiB | 0.390, 0.180, 0.333 | 0.176, 0.181, 0.185 |
| 25 MiB | 102, 62, 75 | 128, 145, 117 |
| 25 MiB, before and during 0.5% loss | 96 and 102; 137 and 170; 66 and 84 | 125 and 220; 163 and 150; 134 and 163 |
| The longest all-reduce before and after its NIC died | 298 and 269; 137 and 115; 211 and 204 | It stops |
| Until the dead NIC is named | 926, 1,110, 1,398 | |
| Until a kill is an error | 546, 545, 544 | 44, 73, 38 |

The aims were twice the sockets' speed at 25 MiB, no slower at 4 KiB, and a name within 200 ms. The first came to 1.3, 2.3 and 1.6 times, the second held in one run of three, and the third is missed. At 0.5% no link is named or left. No work was done on speed.
In virtual time a dead near rail held no piece up for 20 ms.

One run each of debug builds, to see what the near NIC costs beside the old striping:

| ms | One device (`738e2c86`) | A device for each NIC | NCCL's sockets |
|---|---|---|---|
| 4 KiB; 25 MiB | 0.22; 61 | 0.29; 59 | 0.14; 98 |
| Four NICs held to 1 Gbit/s, and said to be of 400; then 5% and 30% loss | 81 to 135; 114; 106 | 200 to 219; 199; 132 | 221; 233; it stops |
| The same, said to be of 1 Gbit/s | 143 | 119 | 149 |

The second row looked like a loss by half. It was the rig's lie: told that one NIC is enough, NCCL uses one. Told the truth, it uses all four.

On Soft-RoCE, with one channel on rail 0, these are the packets of RDMA's payload that reached one host in four steps:

| | Rail 0 | The standby |
|---|--:|--:|
| Healthy, twice | 2,936; 1,128 | 0; 0 |
| Rail 0 is dead | 0 | 3,740 |
| It is mended | 1,466 | 0 |
| It loses 0.5%, three times | 1,084; 1,265; 2,448 | 0; 0; 0 |

**The last row is a step back.** That NIC repaired its losses without a stall, so it kept everything, where striping gave a rail only what it could deliver. Sharing with the standbys whenever the port counts a loss would restore that, and was not built:
a healthy link that loses one packet in 100,000 counts one in every reading at 400 Gbit/s, so it would always share. It needs a rate, and probes to tell loss from congestion, which is the first piece below.

The released NCCL, with `GRAYWIRE_GPU_DIRECT` on Soft-RoCE, made 57 right all-reduces through a dead, a gray, a late and a downed link and a pause, in one run of 76 s.

## What is left, by file

In the order that it is worth doing. Each piece can land by itself.

| Piece | Where | How, and its proof |
|---|---|---|
| Name a gray link in 200 ms | `connections/driver/mod.rs`, `session.rs`; `graywire/src/machine` | Join the machine's link health as a job's ranks do, and give its verdicts to `Session::handle_agent`, which already excludes a rail at both ends and for RDMA. Count the session's frames for it. `rails.rs` then goes. Prove it with `benchmarks/nccl/ring.py`, whose "named after" says "never" at 0.5% |
| Use the port's loss counters | `rdma/src/rendezvous/mod.rs` | `handle_nic` drops `NicEvent::Loss`. Pass it out as an `Output`, as a reason to probe |
| A stall moves one message, and condemns nothing | `rdma/src/stall.rs`, `rendezvous/peer.rs` | About 4 ms without a completion destroys a queue pair, and the rail then waits 125 ms to 8 s. With no verdict, reopen at once. It matters more now, since a near rail that waits is a detour. Prove it with pauses of 5 to 50 ms in virtual time |
| `drain`, `trace` and metrics | `connections/status.rs` | They follow from the machine's verdicts. `Question::Uses` objects to every drain today |
| Reopen a device that was reset | `verbs/src/{helper,nic,region}.rs` | `Shared::device` is set once. Give it a generation, register each region again under the new one, and let a `Loan` carry its keys' generation. The kernel may answer a fence on a removed device with `EIO`, which `QueuePair::destroy` takes for a failure, so that its buffers never return. Prove it by `rdma link delete` in mid-job, if the guests' Soft-RoCE can be removed while it is open |
| Grant at `irecv`, and deliver by a write with immediate | `rdma/src/rendezvous`, `verbs/src/queue_pair.rs`, `connections/stream.rs` | On a trusted fabric only. Keep the fence. Count trips in virtual time |
| Post and poll on NCCL's proxy thread | `nccl/src/comm.rs`, `connections/commands.rs` | A session now belongs to one device, and so in practice to one proxy thread. Let `test` turn it under a lock, and leave the plugin's thread the timers. This is what 4 KiB needs |
| Ends on different rails | `connections/handshake.rs`, `rendezvous/lane.rs` | Both ends use the listener's rail, so such a sender reads its GPU by a far NIC. Lanes need a pair of rails. Pair rails by subnet at the same time, so that a vanished NIC shifts nothing |
| Flush by reading back through the NIC | `nccl/src/gpu.rs`, `verbs` | The driver's flush blocks the proxy. Decide on hardware whether a detour needs `forceFlush` on GPUs that order writes themselves |
| `maxRecvs` of 8; relaxed ordering, a cache of registrations, ECE and port events | `nccl/src/{properties,comm}.rs`, `verbs` | Register with the near NIC and its standbys first, and with the rest on need |
| More of the rig | `lab/rdma/nccl.sh`, `lab/nccl-rank` | Put that script in CI, and run NCCL's own InfiniBand transport there for comparison. A kernel for LL would let the rig run NCCL's choice for small calls |
| A first run on hardware | `scripts/test-gpu`, `doctor` | One command that qualifies two servers through a pulled cable. `doctor` should choose NICs as the plugin does |
