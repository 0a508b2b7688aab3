# A carrier for RDMA

No RDMA hardware was used. Every figure is from a simulated NIC, or from Soft-RoCE in QEMU guests with no KVM, on three cores of a busy machine.

## The problem

The stall that Graywire exists to cure is RoCE's: a little loss, go-back-N, and a timer of a second or more. Graywire had only sockets, which need 10 to 20 cores for one NIC of 400 Gbit/s.
libfabric's `verbs` provider sat under the transport, so the processor still framed and copied every byte, and it crashed at exit in 3 runs of 9. It is now refused.

RDMA brings one new way to be wrong. A packet may be delayed for any time, and the NIC then writes it to memory with no software in between.

## Which operation

An earlier spike used RDMA WRITE with immediate into slots that the receiver granted by UDP. It showed that only the receiver's own fence stops a late write.

| Option | For | Against |
|---|---|---|
| WRITE with immediate, as in the spike and in NCCL | It can place bytes in a GPU's buffer | The peer holds a key to all the slots. A stranger who has seen it can change a slot *after* its tag has been checked, so the default would need a copy before the check. Each new queue pair needs a new key, which means registering again or memory windows. Grants carry addresses |
| **SEND into posted slots** | No peer has any right to memory, so a slot cannot change after its completion, and the tag is checked in place. One registration for life. A grant is a local act, and the credit is a constant | It cannot serve NCCL's GPU buffers, if they must be placed out of order |
| SEND with a shared receive queue | Memory does not grow with peers | A queue pair that dies in mid-message keeps a slot, and nothing says which. From Soft-RoCE's design, not tried |
| UC or UD | No go-back-N | The spike found that UC takes a late first packet of any PSN, and UD needs 12 million packets a second |

Only the second was built into the product: the first cannot keep a stranger from changing a sum without a further pass over every byte. Their speeds were not compared, since Soft-RoCE would say nothing of them.

## Where it sits

It wraps the carrier that sends frames, and uses that for set-up, receipts and as its fallback. So the multipath layer's resending, its filter of duplicates and the hosts' detector are all unchanged,
and a queue pair may be given up at any moment, for any reason, at no risk. The price is that a network which passes no RDMA still works, slowly. So that is logged, counted, and found by the doctor.

The spike sent its control messages on every rail. Here they keep to their own, since a carrier knows of no other, and a dead rail's fence needs no network.

## Telling a stall from a slow peer

| Option | |
|---|---|
| A short timer in the NIC | The spike measured 0.5 s to an error at a timeout of 14. Shorter ones fail healthy queue pairs under PFC. The NIC's timer is left at 1.07 s, and never matters |
| Abandon after a fixed silence, as the spike did at 100 ms | A peer that waits for a core looks the same |
| The NIC's acknowledgements | They say that the peer's NIC runs. A forked child keeps a dead rank's queue pairs answering for ever |
| **Ask by UDP, and abandon after three answers of "nothing new"** | A paused peer keeps its queue pair. In virtual time a stall ends in under 15 ms, against the NIC's 1,074 |

Wrong guesses:

- The estimate of the usual wait began at 50 ms and only decayed, so a young queue pair took far too long to call a stall. The first sample now replaces the guess, as in RFC 6298.
- The check that proves a queue pair was empty, as in the spike. That would pass a path whose MTU is too small, and each new queue pair would then stall. It fills a packet now.
- One turn took all of a NIC's completions, which could be 128 MB of tags to check. It takes 64. A query must then wait until the rest have been read, or a busy receiver would answer "nothing new".

## Memory

The heap gives idle pages back with `MADV_REMOVE`, and the spike saw a write complete into pages that had gone.

| Option | |
|---|---|
| Register each piece as it is sent | It blocks, and would hand a caller's pages to the NIC |
| Register the whole heap, or use on-demand paging | The heap is a terabyte of address space. Not every NIC pages on demand |
| Buffers apart from the heap | Two more copies, and neighbours could not read what arrives |
| **One block of the heap that is never freed, cut into slots** | The heap needed no change. The engine is given the arena as its heap, so its pieces are born registered. When the arena runs low a piece is copied, and nothing waits |

A slot is 128 KiB for a piece of 56, because the room for an exact partial sum of `f32` is up to 2.3 times the piece for 1,024 ranks. So under half of the registered memory holds payload.

## Testing the tests

Four bugs are planted (`lab/sim/planted`). At first the seeds missed `fence-not-awaited`, which frees the slots when the destruction has been asked for and not yet done: a packet had to
arrive within that millisecond. The tests now ask the simulated NIC, at every allocation, whether it may still touch that slot, and seed 1 finds the bug.
1,500 seeds sent 8.3 GB by RDMA and abandoned 13,853 queue pairs with no wrong byte.

In the rig, the first failure was the test program's: it recovered from a kill with no resync, so its next receive failed. And the kernel refused a table of 4,096 GIDs, since it takes that length in 16 bits.

The doctor's test of fences was run once with the destruction left out, and it then named all four NICs.

## Figures

The median all-reduce of 4 MiB, in ms, between two guests of four NICs. The machine was shared, and unchanged code varied by 1.7 times.

| | Four NICs | Three | Four, one losing 0.5% |
|---|--:|--:|--:|
| Graywire, before payload stood in for probes | 783, and 1,272 | 503, and 865 | 720 |
| Graywire, after | 747 | 622 | |
| That on a trusted fabric | 588 | | |
| With no probes; and on a trusted fabric too | 363; 293 | | |
| Graywire by UDP, trusted | 438 | | |
| Open MPI on UCX | 137 | | 2,904 |

| Target | |
|---|---|
| A gray link costs at most 1.1 times what three NICs take | Missed: 1.43. It cost nothing beside four sound NICs, but in the emulator each NIC's probes cost more than the NIC brings |
| And a tenth of Open MPI's time | Missed: a quarter. With no fault Graywire was 5.7 times slower there |
| A stall of 200 ms when a NIC dies | Not measured. The one trial came while the host gave the machine half of its time, and calls with no fault took up to 4.6 s |
| No pass over forwarded payload | No copy, on the simulated NIC. None in the rig's all-reduce either, but two hosts forward nothing |
| 200 runs through faults | Not reached. All 24 of the rig's tests then passed once, and so did 36 runs of the campaign, which were its first 15 up to three times over. DDP kept every bit for 184 steps through 12 faults. No result was wrong |

The prober saw none of RDMA's payload, so it probed at its full rate in the midst of calls. Payload now stands in for probes, which the simulated NIC shows. The rig shows no gain from that:
it carries fewer packets a second than the probes that a link is owed.

With half of the machine's time stolen, probes took three minutes to bring a mended link back. So the short set of tests runs with detection off.

## A second look

The host gave the machine half to two thirds of its time. [The figures](#the-figures-of-the-release) are with detection off, where the emulator leaves something to see.

| Target | |
|---|---|
| 1.1 times what three NICs take | 0.89 and 0.99, in two rounds whose runs with no fault differed by two times. With detection on, 1.43 stands |
| A tenth of Open MPI's time | Missed: 0.43 and 0.41. Graywire took about three times as long with no fault |
| A stall of 200 ms | The longest call was 410 ms at the median of 20, beside 387 with no fault and 266 for a usual all-reduce. So the stall is lost in the noise, and is not shown either way |
| No pass over forwarded payload | Met: three hosts forwarded 33.2 MB by RDMA, and copied none |
| 200 runs | Missed. Runs 1 to 38 passed, over three commits, and took 12 to 277 s each. Three more, with a larger `rmem_max`, were no quicker |

Where a guest's one processor went, in all-reduces of 1 MiB on four NICs, one run each:

| | Reading the ports' counters | Median call, ms | With probes |
|---|--:|--:|--:|
| Each file opened every 20 ms | 42% | 701 | 2,595 |
| Files kept open, and read at a hundred times their cost | 10% | 588 | 2,124 |

So the probes are what is left: about 3,000 datagrams a second, of which some overflow the guests' sockets.

## What a probe costs

The prober's budget priced a probe by how far apart a train's echoes came. In the rig that gave 5 to 35 µs, since virtio delivers in batches, while sending one took the thread 50 to 250.
So a guest sent about 2,000 a second. The driver now times each batch that holds only probes, by the thread's own clock. On veth that gives 8 µs against the spacing's 13, so nothing changes there, nor in the simulator.

Each row is one job with detection and one without: all-reduces of 4 MiB, on four NICs and one processor. The host's load changed between jobs by as much as 1.4 times, so the counts of probes are the better evidence.

| Option | Probes a second | Median call, with and without, ms | |
|---|--:|--:|---|
| The spacing alone | 2,000 | 1,964; 752 | |
| A moving average of the send time, as the least price of any probe | 150 | 1,758; 1,599 | Stolen time raised the price to 1.3 ms. A NIC could then afford no train, and so never measured again |
| The least recent send time, for background probes only | 1,000 | 1,500; 1,109 | The quickest batches set the price, at 40 µs |
| **An average that one sample can raise by 3/8 at most, for background probes only** | 800 | 792; 1,052 | |

A wrong guess: that background rounds serve no test. They serve any test whose trains are late. With guests that had a seventh of a core, two links stayed out of service for six and eight minutes, until
the jobs were stopped. The send time now counts only while no test is open. With three rigs on three cores for four minutes, the test of a gray link's return then finished once in one rig and twice in another, against never in the third, which lacked that.
That is thin evidence, and a return still takes minutes on a starved machine. The figures below are from before this correction.

With detection on:

| Target | |
|---|---|
| 1.1 times what three NICs take | Missed: 0.97, 1.75, 1.31, 1.64 and 1.46. The change made both sides quicker. The timed calls include the tests that name the link, at 2,000 to 3,000 probes a second |
| A tenth of Open MPI's time | Missed: 0.17, 0.14, 0.22, 0.18 and 0.60. With no fault at all Graywire takes 0.09 to 0.71 of that time, so the emulated processor is what is left, and no stall. Tags are the largest item of its own, at 8% of a guest |
| A stall of 200 ms | Met: the longest call was 123 ms at the median of 20 and 180 at worst, beside 76 with no fault |
| 200 runs | Met, over several commits: runs 39 to 200 passed too, just before this change, in 5 to 78 s each |

The benchmark of a dead NIC was wrong at first. It killed one NIC after another in a single job, and waited only for the next victim to be in service, so the others could still be held down.
It gave medians of 424 and 223 ms, beside 373 and 177 with no fault, and one call of 1,658 ms. Each trial now has a job of its own. The host was also quieter for that run, so the gain is not all the benchmark's.

A kill made the rig's short set fail in half of its runs. That was [a wrong count](bugs/Z2801-frames-of-a-replaced-process-counted-as-forged.md), and no late write.

## Where a gray link's time goes

Each row is one job of 4 MiB all-reduces in the dev profile, on three cores of a busy machine. The packets are all those that host 0 sent, RDMA's and UDP's, during twelve all-reduces and the small calls between them.

| | Seconds | Packets on rail 0 | On each other rail |
|---|--:|--:|--:|
| Four NICs | 11.4 | 6,800 | 5,700 to 6,800 |
| Three NICs | 11.0 | 6,100 | 6,900 to 7,500 |
| Four, and rail 0 loses 0.5% | 18.8 | 28,500 | 7,800 to 9,200 |

The carrier is not the cause. The link was named within two calls, one queue pair was abandoned, and only 67 packets of payload reached host 0 by that rail. A re-plan did not double the other rails' packets either.
The gray rail still carried more packets than the other three together, and those can only be probes and their echoes. In a longer job they went on at 1,700 a second over 43 s.

By the code, this follows from the correction above. The send time prices a probe only while no test is open, and a link that is out of service is under test. A profile of that job is flat: the guest is a quarter idle, and no other symbol has over 4%.
The mend would be to price a held link's probes by their send time once its test has lost one, since such a link is not about to return. That has not been built, so both targets are still missed.
It would not reach a tenth of Open MPI's time by itself, since three sound NICs take 0.08 to 0.41 of that.

## The runs on one commit

| | Commit | Result |
|---|---|---|
| `scripts/test-rdma` | `973f5d79` | All 34 passed |
| DDP through six faults of links | `973f5d79` | 92 steps kept every bit |
| The campaign, on new seeds | `f27773c8` | 85 runs passed and none failed: 201 to 239, and 301 to 346. The other 115 were not finished, for want of processors |
| A dead NIC, 20 trials | `f27773c8` | The longest call was 309 ms at the median, beside 203 with no fault. That misses 200 ms. The cores were shared, and a usual call took 121 ms, against 58 when the target was met |
| DDP through a killed rank, by `benchmarks/rdma/ddp-kill.patch` | `973f5d79` | The one trial had not ended after 140 s, when the run's limit stopped it. The ranks' output was lost, so the cause may be the script, a slow import of PyTorch or the product |

Runs 240 and 347 were under way when the campaign was stopped. Run 240's calls were going on, but its flapping link had been out of service for 100 s, with four guests on three shared cores.

## Left to do

- Fewer probes on a link that is out of service and still loses, where the processor is slow.
- A day on two real servers: the doctor first, then speed, PFC and mlx5's counters.
- The gray link's targets on a quiet machine, or with KVM.
- A queue pair for each worker. One thread cannot fill a real NIC.

## The rig

Two faults of QEMU 7.2's emulation killed guests. With two processors, a kernel met a stale `int3` while it patched its own code at boot, so tests have one processor a host.
Then a kernel had a double fault just after a `cmpxchg16b`, with part of a pointer in its flags. QEMU's helper for that instruction seems to read flags that have not been brought up to date, so guests' kernels are told not to use it.

## The figures of the release

These stood in the documents until `b3ef519f`.

These are of two emulated hosts with four Soft-RoCE NICs each, on three cores of a busy machine. Emulated processors are the limit there, and a run with no fault
varies by a factor of two. So only the stalls are evidence. Settings are the defaults, and timing begins with the loss, so it includes the probes that name the link.

| Median all-reduce of 4 MiB in each of five rounds, in ms (`gray.sh`) | Four NICs | Three NICs | Four, of which one loses 0.5% |
|---|--:|--:|--:|
| Graywire, 13 calls | 672; 311; 479; 453; 1,306 | 481; 283; 476; 373; 761 | 467; 494; 623; 613; 1,109 |
| Open MPI 4.1 on UCX 1.13, 4 calls | 152; 147; 153; 170; 276 | | 2,798; 3,422; 2,852; 3,388; 1,849 |

In the median round, the gray link's calls took 1.46 times as long as those on three NICs, and 0.18 of Open MPI's time. The link was named in every round.
Payload leaves it within two calls. Its probes go on, at about 1,700 packets a second, and take the emulated processors' time.

| The longest of twenty calls of up to 256 KiB, in ms, in 20 trials (`dead.sh`) | Median | Least | Most |
|---|--:|--:|--:|
| With no fault | 76 | 36 | 134 |
| When a NIC dies | 123 | 76 | 180 |
| With no fault, on later code and crowded cores | 203 | 125 | 368 |
| When a NIC dies there | 309 | 135 | 490 |

The median all-reduce of those jobs took 58 ms, and 121 on the crowded cores. The NIC's own timer is 1,074 ms.

Jobs that make every kind of call through one fault each have had exact sums and one outcome in all 285 runs that ended. Of those, 85 were on one commit, and the rest on several earlier ones.

In a broadcast among three hosts on a trusted fabric, 33.2 MB of 33.6 were forwarded by RDMA, and none of those was copied. The rest went by UDP.
