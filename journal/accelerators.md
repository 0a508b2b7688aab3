# Reaching GPUs: a plugin under NCCL, and CUDA tensors

Training runs on GPUs, and Graywire took only CPU tensors. On one H200 shared by three ranks with four NICs each, NCCL's own socket transport took a DDP step from
101 ms to 516 (4,514 at worst) when one NIC lost 5%, and hung when it died. Through the plugin, and on CUDA tensors, the same model went on and ended with the
weights of a fault-free run. [docs/gpus-and-rdma.md](../docs/gpus-and-rdma.md) says how to use both.

## The plugin has no job

The multipath layer wants a map of all ranks and NICs, and NCCL gives a plugin only a handle of 128 bytes for each connection.

| Option | For | Against |
|---|---|---|
| Start a real job, with a store | Relays, gossip and probes all work | The plugin is told neither ranks nor sizes, and a process has many communicators |
| One multipath layer a process, whose map grows | One socket a NIC, and one congestion window | The map is immutable in six crates |
| One for each NCCL connection | Simplest | A peer's channels would compete for the NICs, and each would find a fault anew |
| **One for each pair of processes and direction** | The layer is used unchanged, as a job of two ranks. With a direction there is no simultaneous open | Sockets grow with peers, and there is no third host to compare with or relay by |

NCCL's buffers are touched only inside NCCL's own calls, which copy to and from pieces. So no late duplicate can reach a buffer, and the copies run beside the
network thread. A send is done when the receiver has read it, not when it is copied: no kernel would deliver it after an exit.

The one run on a GPU was of the first version, with probes. Three ranks took turns on the GPU, with NICs of 2 Gbit/s. A DDP step took 101 ms before any fault, against 99 on NCCL's socket transport,
and 119 to 128 under each fault, with 439 at worst. A lone all-reduce of 25 MiB took 101 ms against 57.

## It sends no probes

The first version ran the hosts' detector in each session, since it came free with the carriers. With four NICs of 500 Mbit/s, a healthy step of 25 MiB took 300 to 440 ms
with it, and 181 without: the wire carried up to 75% more than the payload. That was before the probes were made cheaper, but a build with most of that work still took 347 ms,
and each session would spend a NIC's whole budget. Two hosts also cannot tell whose link is at fault. So the scheduler alone steers, and verdicts come from the agent.

## Beside NCCL's socket transport

`benchmarks/nccl/ring.py`: four namespaces with four NICs, MTU 9,000, the messages of a 25 MiB ring all-reduce on four channels. Both are driven through NCCL's C interface, the socket
transport being the real one in NCCL 2.32.3. At 500 Mbit/s the floor is 157 ms, and 210 with three NICs.

| One NIC | Plugin at first | Plugin now | Socket transport |
|---|--:|--:|--:|
| Healthy | 181 ms | **159 to 165** | 165 |
| Loses 0.5% | 180 | 164 to 177 | 166 |
| Loses 5% | 209 | 194 to 206 | 273 |
| Dead | 222 to 232 | 213 (1.01 of the floor), and at most 10 ms lost at the onset | Hangs |

The machine was a virtual one of 32 cores with a load of 60 to 150, so these are the runs in which it kept up. Most of the plugin's had 8 cores at real-time priority, which the socket transport's
spinning threads cannot use; its figures are its best, and a quiet machine gave the same within 5%. In other minutes, when the hypervisor took cores away, the plugin took up to 269 ms healthy and 274 with a dead NIC,
and the socket transport up to 290 healthy. In 13 alternating pairs at ordinary priority the plugin was the quicker in 8, which shows no difference. **It has not been timed on a quiet machine since the change below.**

Where the processor is the limit, the plugin took 80 ms against 160 at 2 Gbit/s, and 51 against 141 with no limit (8 quiet cores, while it still sent probes).
**For small messages it is still the slower:** a ring step of 4 KiB takes 0.44 ms against 0.25, since each hop crosses to another thread and back. Letting NCCL's thread run the session has not been tried.

### Why the wire was idle for a tenth of the time

A capture showed single NICs going quiet for 2 to 4 ms with payload waiting, and a trace of the windows showed why. A rank's acknowledgements leave through the same queue in its host as its own payload.
So the way back took anything from 0.3 to 7 ms, and whenever one rank's queue grew, the rank before it ran out of window. That is the ACK compression of two-way traffic (Zhang, Shenker and Clark, 1991).
No window cures it, since a larger one lengthens the neighbour's wait as much.

| Change | Healthy step | |
|---|--:|---|
| Hand a NIC a piece only when its backlog is empty | 187 ms | The guess was that NICs ended a step unevenly. They do not |
| A window of 40%; of 200% | 169 to 187; 188 to 209 | Within the noise |
| No pacing; no polling | 175 to 182; 180 | |
| A standing queue of 4 ms; of 8 ms, in place of 2 | 174; 171 | Not taken: that target is what [shares a link with TCP](congestion-control.md). We blamed waits for a core, but real-time priority left it at 180 |
| **At most 256 KiB of each socket in the host's queue** | 159 | What TCP Small Queues does, here by `SO_SNDBUF`. The NICs send 500 Mbit/s and not 445. From 32 KB up, the size made no difference |

The limit is fixed, and the largest that was tried, so as not to starve a fast NIC between its interrupts. No physical NIC has tested that. The library's sockets have no such limit, as one socket carries both its payload and its acknowledgements.

A full socket had been too rare to matter. Now a NIC that hangs fills it, and a sender that cannot send never times out. So frames that the kernel has refused for 10 ms are dropped. Without that, the new test of a hung NIC fails.

## What the tests found

- **A dead NIC's whole load went to the first NIC** (297, 4, 1 and 3 messages), so a step took up to 1.48 of what three NICs allow. A stalled path has least in flight, and so was always chosen and then
  diverted. Verdicts had hidden that by removing the path.
- **A peer could open a connection before its listener was known,** because the listener reached the thread as a command and the handle left at once. Listeners are now in a shared table.
- **One ring in 48 hung.** Path reports are filed by the far NIC alone, so a stalled path across rails marked the clean rail to the same NIC as stalled. [Path checks](path-checks.md) came just afterwards,
  and do not depend on those reports: 300 random fault states in one ring, and 40 runs of the tests, have not hung since. The filing itself is unchanged.
- **One deadline came early,** as far as its log could show. It was timed from the oldest unacknowledged piece, which a slow link makes old. It now runs from the last delivery.

## CUDA tensors

A tensor that is not contiguous already went through a copy, which is read before the call and written back only after the commit. A CUDA tensor is one more such case, with the copy in pinned
memory. So exact sums, one outcome and an untouched tensor needed no new protocol, and there is no CUDA code to compile.

The copy of one call overlaps the exchange of earlier ones, but not its own. Cutting a call into several collectives would give that, and would make a rank's calls depend on where its tensors are.

With three ranks on four unlimited NICs, 25 MiB took 44 ms against Gloo's 45, and 256 MiB 413 against 457. **The aim of 1.5 times is missed there.**
That is one run. No GPU could be had again, so what follows was measured on CPU tensors, with the same three ranks and NICs, on a machine so busy that only ratios within a run mean much.

In a profile, the sending system calls had 22% of all samples and the receiving ones 8%, where streaming copies had about 3% and exact addition about 1%. (Much of the rest was the benchmark's own checking.) On these links
a send also carries its frames across the bridge and into the peer's socket, all on the rank's one thread. Staging was not measured. At the 50 GB/s of such a GPU's bus it would be 1 ms of the 44, and 11 of the 413.

Two more designs were built. Each cell is two runs, on 8 cores at real-time priority.

| | 25 MiB, ms | 256 MiB, ms |
|---|--:|--:|
| As it is | 103, 94 | 1,172, 669 |
| Two staging buffers. The engine sends from one and gathers into the other before the commit, and so makes no copy of its own | 98, 85 | 1,119, 550 |
| A thread for each socket's sending calls | 68, 61 | 646, 631 |
| Both | 58, 51 | 571, 520 |
| Gloo | 239, 250 | 2,192, 2,442 |

Gloo does much worse here than beside the GPU, so its row says nothing of the aim. If the gains at 25 MiB carried over, both together would make the 44 ms about 25, which would meet it.

**Neither was kept.** The first changes how CUDA tensors are staged, and has never met a GPU. At ordinary priority it also lost three pairs of four at 25 MiB. The second is the one to pursue, since a GPU's host has cores to spare.
But it puts a queue between every frame and its socket, and has met no fault test; and where ranks fill the cores, [it gained nothing](direct-speed.md#what-did-not-at-first).

## CUDA tensors again, at `dc44c44`

One H200, with PyTorch 2.11. The eight tests of `test_cuda.py` passed. `train.py graywire` then trained in three namespaces of four NICs, while one NIC lost 0.5%, 5% and everything.
With DDP and with FSDP2 the weights were those of the fault-free run, bit for bit. A step took 108 ms with no fault and 117 to 123 in one (DDP), and 231 against 229 to 241 (FSDP2), beside other work.

The plugin was not tested. A wrapper round `ip` replaced `LD_LIBRARY_PATH`, so NCCL never found the library, and the GPU could not be had again.
