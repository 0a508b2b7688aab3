# What the network costs, and a stock kernel's cliff

## The problem

Sending and receiving were a fifth of a rank's time on 2 x 8, and the largest cost on 4 x 1. Every figure had also been taken with socket buffers of 4 MiB,
where most kernels allow 208 KiB. `benchmarks/direct-links/packet_cost.py` measures all that follows. It stands in for the smaller limit by capping `setsockopt`.

The machine is a virtual EPYC (Turin) that was busy with other work, and has no counters of instructions. So compare times only within a row.

## Where the time went

One rank of 4 x 1 on one core, 25 MiB of `bf16` at MTU 9,000, at `9fe4f9d0` with the detector off. It sends and receives 39.5 MB each way in a call. The figures are ms of a call, by `perf`.

| | Buffers of 4 MiB | Of 208 KiB | MTU 1,500 with no offload |
|---|--:|--:|--:|
| The kernel sends, and carries the packet to the peer's socket | 7.3 | 23.3 | 127 |
| The kernel receives, with empty reads | 3.9 | 7.1 | 39 |
| Tags and CRCs | 1.2 | 14.4 | 1.8 |
| The transport and the sockets' own code | 1.5 | 3.7 | 13 |
| Sums, copies and all else | 8.7 | 18 | 13 |
| **The call** | **22.6** | **66.6** | **194** |
| Packets sent | 670 | 2,737 | 30,024 |

**With large buffers the guesses were wrong.** Of 670 packets, 641 are pieces, so acknowledgements already ride on trains. On 2 x 8 a rank sent 94 packets with the detector off, and 621 with it on.
System calls are three for each train, and beyond that mostly the polls of ranks that have nothing to do. A rank that owns one NIC of eight sends by that one, and reads the others by one `epoll_wait`.
The network takes 14 ms for 39.5 MB each way, which is 2.8 GB/s.

**With a stock kernel's buffers a call took three times as long,** and on 2 x 8 five times (123 ms against 23). Three senders shared 104 KiB, so no train was ever sent.

**A small call's cost is not the transport's.** The root of 4 x 1 spends 130 us on a call of 4 KiB: 38 in the kernel's sending, 7 in the transport and 1 on tags. On 2 x 8 the transport took 15 us of 218,
mostly to ask eight NICs whether they had anything to send. An idle NIC is now passed over, which was not timed by itself.

### The kernel's floor

[`network-cost-floor.c`](network-cost-floor.c) sends bursts of eight packets across a bridge and reads them back, on one thread. The figures are us for each packet, sending and receiving.

| | 100 bytes | 53 KB, MTU 9,000 | 60 KB, MTU 1,500 | The same with no offload |
|---|--:|--:|--:|--:|
| Copied | 6.7 + 0.8 | 10.1 + 3.2 | 12.8 + 3.9 | 145 + 39 |
| Copied, by a connected socket | 6.2 + 0.8 | 9.7 + 3.5 | 10.2 + 3.7 | 137 + 37 |
| **Spliced in three calls, as Graywire does** | | 10.2 + 3.0 | 10.8 + 3.4 | 131 + 42 |
| Connected, with the head spliced too, and one `vmsplice` for the burst | | 8.2 + 2.9 | 8.8 + 3.3 | 136 + 45 |

In a job a piece takes 11.2 + 5.8 us, since its receiver reads it from memory. So connected sockets could save 2 us of the 36 that a rank spends on each piece.
They were not built. One that shares the NIC's port also takes its peer's arrivals, and each must then be read by itself. One on another port meets firewalls.

## Removing the cliff

| Option | For | Against |
|---|---|---|
| `SO_RCVBUFFORCE` | One line | It needs a privilege, which most users lack |
| Smaller pieces, or trains of part of a piece | Any window will do | More packets, and a packet's fixed cost is 6 us of 10 |
| A connected socket for each peer | A buffer each, as with TCP | Hundreds of descriptors, and a read for each |
| **A few sockets on the port, chosen by the sender's address** | No privilege and no change on the wire. A sender's frames stay in order | Up to 12 more descriptors for each NIC in use and each thread. One sender still has one buffer |

Those sockets are *lanes* (`net/src/lanes.rs`). The receiver shares each out by itself, so a grant is of one lane. Three more things were needed, and they were timed only together:

- Senders may fill 208 KiB of a stock socket, and not 104. The kernel doubles what it is asked for, and a train has next to no overhead.
- A train may fill a window that only the grant holds down. So three senders can share a lane.
- Trains needed a NIC's window of 512 KiB, as a sign of a fast link. A window grows only while it is the limit, so behind small buffers it never did. 224 KiB, which is its first size, now does while no queue stands.

With four senders in a lane a flow goes by single frames. Those had a HighwayHash each, at 6.7 GB/s. They now have AEGIS too, if their sender's processor has AES.
At first AEGIS replaced HighwayHash outright. But its library needs AES and AVX, which virtual machines may hide, and emulated guests without AVX then sent 14 packets a second. Such a host now sends no trains either.
Cargo also fills its datagrams, for 9% fewer at MTU 1,500, and datagrams that come one by one are read 32 at a time.

25 MiB on 32 idle cores of an EPYC with no AVX-512, with defaults and every element checked. These are the ms of three alternating runs, of `ebf65adf` and of `550f4fed` with idle switches. Whole runs differed by a third.

| | Buffers | Before | After |
|---|---|---|---|
| 4 x 1, one core | 4 MiB | 40.2, 37.3, 35.7 | 31.9, 45.0, 37.5 |
| | **208 KiB** | 84.7, 136, 99.5 | **32.8, 42.9, 37.6** |
| The same at MTU 1,500 | 4 MiB | 43.3, 38.0, 45.5 | 33.1, 43.6, 38.0 |
| | **208 KiB** | 131, 96.1, 99.3 | **34.4, 41.9, 38.7** |
| 4 x 1, three cores | 4 MiB | | 16.9, 17.6, 18.0 |
| | **208 KiB** | 57.8, 63.3, 54.1 | **17.1, 21.4, 15.8** |
| 2 x 8, eight cores a host | 4 MiB | 37.9, 36.8, 40.2 | 28.6, 34.6, 35.4 |
| | **208 KiB** | 97.7, 97.6, 97.9 | **30.8, 44.5, 30.7** |
| The same at MTU 1,500 | 4 MiB | | 32.5, 31.3, 42.7 |
| | **208 KiB** | 97.9, 99.7, 99.9 | **41.4, 33.5, 40.0** |
| 16 x 1, one NIC | 4 MiB | | 74.0, 58.9, 59.7 |
| | **208 KiB** | 579, 609, 573 | **62.7, 58.1, 61.7** |
| 2 x 1, one NIC | 4 MiB | | 23.8, 24.9, 26.4 |
| | **208 KiB** | | **24.5, 24.8, 23.9** |
| 4 x 1, 12 MiB, MTU 1,500, no offload | 208 KiB | 112, 100, 140 | 77.1, 80.0, 88.4 |
| 4 x 1, every link loses 0.5%, no offload or detector | 4 MiB | 72.6, 95.2, 70.9 | 69.0, 68.8, 72.7 |
| 4 x 1, 12 MiB, links of 1 Gbit/s, no detector | 4 MiB | 80.5, 80.9, 80.4 | 80.9, 80.6, 80.3 |
| 2 x 8, two cores a host, unchecked | 4 MiB | 94.3, 110, 106 | 90.7, 85.5, 113 |

With no offload, a stock socket overflowed up to three times in a call's 14,000 datagrams, since small datagrams have more overhead. It had not before.

## What gained nothing

[`network-cost-variants.patch`](network-cost-variants.patch) has each. They ran in the same series.

| Option | Without | With |
|---|---|---|
| Acknowledge at the end of the turn, and not in the next: 4 x 1, 208 KiB | 32.8, 42.9, 37.6 | 34.5, 51.2, 36.4, and 15% more packets |
| Set "don't fragment", which spares the kernel a shared counter | 31.9, 45.0, 37.5 | 32.4, 41.6, 33.2. That may be 5%, but a path with a smaller MTU would then drop frames |
| Copy, and do not splice | 31.9, 45.0, 37.5 | 31.4, 52.0, 42.2 |
| Trains from a window of 128 KiB, queue or none: 1 Gbit/s | 80.9, 80.6, 80.3 | 80.5, 80.3, 80.0 |
| No nap after a turn with no input: processor ms at 60 Mbit/s | 48, 46, 43 | 41, 42, 39 |
| The same at 1 Gbit/s | 35, 34, 34 | 40, 39, 38 |

## A second series

This is `e69a2820` with idle switches, which has others' work on the detector and the data path too. The machine was of the same kind, but its host was busy.

| ms | Buffers of 4 MiB | Of 208 KiB |
|---|---|---|
| 4 x 1 | 39.9, 36.4, 40.6 | 44.6, 39.5, 38.8 |
| The same at MTU 1,500 | | 46.2, 40.8, 50.3 |
| 2 x 8 | 33.5, 31.3, 38.3 | 37.5, 43.1, 37.0 |
| The same at MTU 1,500 | 32.3, 35.1, 38.6 | 39.3, 38.5, 36.6 |
| 8 x 4 | 78.7, 140, 80.0 | 64.3, 97.9, 80.0 |
| An all-to-all of 8 MiB on 2 x 8 | 10.0, 13.5, 12.6 | 12.6, 17.7, 14.5 |
| The same with one lane | | 14.4, 15.3, 16.0 |

Among up to four servers of several ranks, the kernel's own hash chooses the lane, so that a server's ranks are told apart. The last two rows show that this gains little, if anything.

On 16 x 1 a rank sends 1,240 packets for 800 pieces, since an acknowledgement seldom finds a train to its peer within 0.5 ms. To wait 2 ms gave 1,050 packets, and 62.8, 62.2 and 59.5 ms against 63.9, 70.1 and 61.7.
To wait 0.125 ms gave 1,440. The longer wait was not kept, since it also delays the repair of a lost tail, and that was not measured. It is the next thing to try, for trains alone.

## Ranks that are short of cores

One unanswered probe ended trains, so a receiver that was late was sent dearer frames. It no longer does. That was not timed by itself.

No storm of repeats was found. Four ranks on each core took 4.7 times as long as one (4 x 4, 144 ms against 30.5), and sent the same bytes. With a host's ranks stopped at random for half of the time, 7% more were sent.
The [second copies on 500 servers](where-the-time-goes.md) were not reproduced: there the kernel's own dates are late too, and this kernel has no `netem`.

**A fix that lost.** A frame is dated when its batch is begun, so a sender that then loses its core reads the wait as a queue. The guess was that windows collapse. They do not: the throttle takes such a queue for another
sender's, and undoes its cuts. But the queue counts as standing, and [`network-cost-departures.patch`](network-cost-departures.patch) takes the wait off each frame's delay.

| | Without it | Taking off the whole batch's time | Only the wait for a core |
|---|---|---|---|
| 2 x 8 on two cores a host: ms | 93, 120, 108 | | **115, 128, 129** |
| Its packets | 334, 352, 326 | | 399, 402, 445 |
| 4 x 1, no offload: ms | 72, 78, 80 | 73, 91, 86 | 66, 79, 76 |
| A TCP flow on links of 1 Gbit/s with no offload: Mbit/s | 323, 359, 374 | **136, 85, 86**, in the first series | 332, 307, 298 |

The first form also hid the processor's time for sending. The job then saw no queue and started its workers, where processors and not links were the limit. The second was slower on crowded cores, probably since a thread that sees a queue naps, and so reads in batches.
Both were on the main line for a while, and the series above have them. Neither is kept.

## Beside TCP

`beside_tcp.py --in-order --where switch`, for 4 s. These are the flow's Mbit/s.

| Link and queue | `ebf65adf` | After |
|---|---|---|
| 200 Mbit/s, 256 KB | 96, 101, 97 | 114, 87, 85, with that fix's first form |
| 1 Gbit/s, 64 KB | 302, 322, 310 | 349, 367, 450 |
| 1 Gbit/s, 1.5 MB | 306, 307, 305 | 323, 359, 374 |
| 3 Gbit/s with offload, 256 KB | 886, 676, 622 | 831, 820, 719, with its second form |
| 3 Gbit/s with offload, 1.5 MB | 1,677, 1,844, 1,731 | 1,927, 1,622, 1,795, likewise |

## What stands in the way

- **A packet's trip through the kernel:** 17 us of a piece's 36 on 4 x 1. UDP's packets end at 64 KiB, and connected sockets would save 2.
- **With no offload,** 166 ms of 194 are the kernel's, at 5.5 us for each datagram. Gloo took three times as long on such links (16 MiB on 4 x 1: 865 ms against 280, one run).
- **On slow links a rank wakes twice a millisecond,** since it aims for a queue of 2 ms. At 60 Mbit/s that is a fifth of a core, at 85 us for each cold turn. Longer naps need a longer queue.
- **A train of two packets is copied together,** which is 1% of a call on 2 x 8. To receive it in place was not built.
- **An all-to-all among more than four servers of several ranks** still puts each server's senders in one lane, and so goes by frames on a stock kernel. That was not timed. NCCL's plugin has no lanes.
- **Bursts of large probes overflow a stock socket** whose rank is short of a core, 4 to 15 times in a call. They did so before, and never with the detector off.
