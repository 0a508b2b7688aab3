# What holds a large all-reduce below twice Open MPI's speed

## The problem

The aim is twice the better rival's speed, with 4 hosts of 3 cores and one rank each. [Workers](workers.md) and [trains](trains.md) reached 0.87, and a [first attempt](#the-first-attempt) a tie.
A throw-away data path had reached 2.0 on another kind of machine. [performance.md](../docs/performance.md) has today's figures, and [the third comparison](last-comparison.md) a later profile. The runs below gave 1.48 at 25 MiB, and 1.64 at 256 MiB.

In the same runs `c8ec037e` took 62, 85 and 84 ms at 25 MiB, and 2.58, 3.15 and 3.19 processor seconds for each GB. Today's 1.88, 1.88 and 1.92 are 0.60 of that, by medians.
Beside it at 1 Gbit/s, TCP kept 440, 429 and 429 Mbit/s, or 48%. Today it keeps 449, 463 and 516, or 50 to 55%. Nothing was aimed at that, and the [earlier loss](speed-and-its-costs.md) may have been noise.
`scenarios/link-bound.toml` had no false reroute in two runs on a crowded host, and a third was cut short by our own time limit. The earlier run that broke P4 was not explained.

Two virtual machines appear below: a quiet EPYC with no AVX-512 (Milan), and a busy one that has it (Genoa). On the busy one the race ran at real-time priority.

## What the cost really was

A sixth of a worker's time was the kernel clearing pages for packets. Clearing is not slow. But those pages had last been read by another group of cores, and we infer that each store waited for that group to give its line up.
Two processes on Genoa bounced 53 KB packets across a bridge:

| How a packet is sent | Filling it, in us | Sending | Receiving |
|---|--:|--:|--:|
| The kernel copies it | 2 to 3 | 35 to 48 | 6 to 8 |
| Spliced, from a block that was lately sent | 14 to 25 | 14 to 16 | 7 to 8 |
| Spliced, from a block that has left every cache | 5 to 6 | 13 to 15 | 8 to 9 |
| **Spliced, and filled by non-temporal stores** | 2 | 16 | 10 |

So splicing alone only moves the cost. A packet can refer to 17 runs of memory, which leaves no room for a header on each datagram. Hence a train's body is now bare bytes.
That also ends the driver's work for each frame at MTU 1,500, and lets a body stay in the slot where it landed. The price is that only its source address and its order say whose cargo a datagram is.
Someone who can forge that address can spoil trains, and so hold a flow to single frames.

| The Rust library, 25 MiB, in ms | Before | With bare cargo, splicing and such stores | The throw-away | Open MPI |
|---|--:|--:|--:|--:|
| Milan | 25.7, 26.3, 25.8 | 18.5, 20.8, 21.0 | 18.7, 21.9, 19.4 | 25.4, 30.1, 24.9 |
| Genoa, in two series some minutes apart | 27.0, 31.4, 31.9 | 20.5, 17.7, 20.1 | 19.3, 39.2, 19.9 | 41.3, 38.6, 45.6 |

**The throw-away reaches only 1.3 on Milan,** and the product has now passed it.

## What each change gains

Jobs differ by more than most changes do, so [`paired.patch`](data-path-paired.patch), for `4d254b62`, changes the variant from call to call within one job. Each figure is a job's median of 16 calls on Milan.
All but the second row also read at most four packets in a turn, so the first two rows show the noise.

| | ms | Kept |
|---|--:|---|
| Bare cargo, splicing and non-temporal stores | 22.1, 20.2, 21.5 | |
| The same, reading a socket until it is empty | 20.6, 20.2, 21.3 | Yes |
| No splicing | 23.7, 22.4, 24.8 | |
| Ordinary stores | 20.2, 18.7, 20.2 | No. They are ruinous on Genoa, and the early digest gains as much |
| Neither | 21.6, 20.4, 22.5 | On one core a host it costs 16 to 20%, and on Genoa 30% |
| Cargo is copied out of its slot | 21.5, 21.6, 23.0 | |
| Acknowledgements keep their own source port, and so go alone | 21.4, 20.2, 21.8 | On Genoa they took a tenth of a worker's time |
| The sender reads nothing for its digests, which bounds the early digest's gain | 20.0, 19.2, 20.9 | Yes |
| **Results are written in place at once** | 19.1, 17.5, 19.2 | Yes |
| And half the lead | 18.7, 17.4, 18.7 | No: long paths need the lead |
| The input is sent from the caller's memory | 22.4, 21.1, 22.4 | No |
| The engine's thread gets an eighth less (not in the patch) | 20.5, 20.4, 21.6 | No |
| The digest prefetches | 20.6, 20.4, 22.5 | No |
| Copies prefetch past the cache | 20.9, 20.4, 21.8 | No |
| In place, half the lead, no digests and less for the engine, together | 16.6, 15.9, 17.1 | |

In separate jobs, pieces of 60 KiB took 18.3, 20.2 and 20.4 ms against 18.5, 20.8 and 21.0, and were kept. Those of 120 KiB took 21.8 to 23.6, since they must be put together.
With no slabs for results it was 19.5, 20.1 and 19.6, so the slabs are gone. Other windows, longer turns, longer polls and no yielding changed nothing visible.
Workers' payload now stands in for probes, as the engine's did. That was not timed alone.

**Wrong guesses.** Not staging was expected to gain, and loses. With twelve threads, the variants that gain are those that spare traffic to memory, and not those that spare a pass.
And for a quarter of an hour bounded reads seemed to gain 12%, because the samples' labels were five calls out: `graywire perf` runs out of place first. The table is relabelled.

## Results in place

Three quarters of the input are copied for sending anyway. Keeping those copies makes an undo log that costs nothing, so their results can be written while they are still in the cache.
The difficulty is all in who may see a mixture.

- Only a communicator's oldest open call overwrites. Its deadline already leaves time for one copy of its buffer, and no error is seen while a later call is being restored.
- Refusals and joins wait for a restoring, since a script takes them as the sign to fill its buffers again.
- A restoring goes 1 MiB a turn, and needs nothing of a stuck worker, unless that stopped in the middle of a copy.
- **We missed `close`.** A worker that held a reading was left to restore the input after `close` had returned, which the outside check found (Z3301). A stop now restores at once.
- A process that is killed restores nothing. So only pages that `/proc/self/pagemap` shows to be anonymous and its own are overwritten, in calls of up to 1 GiB. The figures here are from before that check, which alone takes 0.1 to 0.8 ms for 25 MiB.
- A child that is forked during the call may inherit a mixture. That could happen before only during the last copy.

Ranks that share a server do not overwrite, and it was not tried for them.

## The roofline

One worker's milliseconds in a call of 25 MiB on Genoa, in which it sends and receives about 215 trains:

| What | ms |
|---|--:|
| The kernel sends: three system calls, the route, the bridge and the receiver's interrupt | 3.6 |
| Graywire's own code, in which no function has over 0.1 | 3.3 |
| Staging, overwriting and copying out | 2.3 |
| The kernel copies what is received | 1.6 |
| The rest of receiving | 1.1 |
| Polling and other system calls | 1.1 |
| Exact sums | 0.9 |
| Digests | 0.6 |
| In all | 14.5 |

Before results went in place, planning and waking took 0.4 ms, the commit 0.1 to 0.4, and the last share was whole 1 to 7 ms after the first. The passes over bytes are 5.4 ms, and packets 8.
Twice Open MPI's speed on Milan needs 4.8 ms less. No pass can give that. It would take fewer packets than UDP's 64 KiB allows, or shares that follow each thread's speed.
Connected sockets, with the head spliced too, saved about 4 us a packet in the small test, and were not built.

## A lost NIC costs more than it should

It costs 1.32 to 1.37, where the aim is 1.1. The time itself, 29 ms, is no more than it was. But a re-plan cuts the weak server's cell into pieces of 24 and 12 KB, which nearly doubles a round's packets.
Splicing from 10 KiB, and not from 32, took Genoa from 25.4 and 24.5 ms to 22.8 and 21.4, and is in those figures.

[`turns.patch`](data-path-turns.patch) has owners take turns at whole cells. It gave 23.4 ms against 22.1 in one noisy series, and 24.1 against 30.0 in another. [The third comparison](last-comparison.md#two-designs-for-a-lost-nic) has its later form.
[`tiles.patch`](data-path-tiles.patch) sends less of an inexact block the slow way under AVX2, and gained nothing visible.

A call of 7 MiB is slower than Open MPI's. That was not traced.

## The first attempt

### Where it stood

`benchmarks/race`, through PyTorch with default settings, `bf16`, on a quiet virtual AMD EPYC with no AVX-512. Each figure is the median of three alternating runs, with their range, in ms.

| | Before workers | Now | Gloo | Open MPI's ring | Speed over the better rival's | Aim |
|---|--:|--:|--:|--:|--:|--:|
| 25 MiB | 80 (77 to 83) | 25.9 (25.2 to 26.4) | 45.5 | 28.4 (26.5 to 29.1) | 1.09 | 2.0 |
| 256 MiB | 814 (804 to 842) | 255 (236 to 273) | 359 | 279 (238 to 299) | 1.09 | 2.0 |
| 25 MiB, MTU 1,500 | | 33.2 (30.8 to 33.5) | 49.3 | 29.8 (29.5 to 30.2) | 0.90 | 1.5 |
| 25 MiB, one core a host | | 58 (55 to 72) | 41.6 | 29.2 (27.3 to 33.2) | 0.50 | 1.0 |
| Processor seconds for each GB, at 25 MiB | 3.06 | 2.73 (2.63 to 2.83) | 1.38 | 1.06 | 0.89 of before | 0.6 |

The third and fourth rows ran at the same time, on different cores. Alone, in an earlier run, the Rust library took 27 and 41 ms for them.

With four NICs, of which one has its offload off, the library took 29.2 ms (28.4 to 36.0). If that NIC lost 0.5% it took 30.1 (29.8 to 30.4), at 5% 30.0 (29.3 to 30.8), and dead 32.1 (29.0 to 32.4).
That is 1.03, 1.03 and 1.10 times as long. The faults were there from the start, so those are the costs of going round them.

### The roofline

One worker's samples, at 25 MiB:

| What | % |
|---|--:|
| The kernel copies what is sent | 12 |
| Results are copied to their slabs, and then to the caller | 11 |
| The input is staged, and frames are copied to their pieces | 8 |
| Exact sums | 7 |
| The kernel copies what is received | 7 |
| Tags | 5 |
| Packets, polling, scheduling and allocation, with no item over 1.6 | 50 |

So the passes over the bytes alone take about 13 ms of the 26, and the aim is 14. This design could meet it only if packets were all but free.

**The throw-away misses it too, on this kind of machine.** In an earlier run it took 17.7 to 18.7 ms on three cores, where the library took 24 to 30, and 32.5 on one core, where the library took 41.
That would be 1.55 and 0.9 times Open MPI's speed. Three cores gain it only 1.8 times, and the library 1.7. So something that cores share is a limit, and not the engine's thread. Whether that is memory or
two threads to a core was not found out.

### What was tried

The Rust library, 25 MiB, three alternating runs. Each row differs from the first in one thing, but for the fifth.

| | ms | Processor ms | Packets sent for each call, idle probes included |
|---|--:|--:|--:|
| As it is | 25.6 (23.7 to 26.5) | 70.6 | 2,080 |
| Every train asks for its acknowledgement, and few leave behind a train | 26.3 (24.7 to 27.8) | 73.2 | 2,260 |
| Frames are copied by the C library | 25.8 (25.4 to 26.1) | 71.8 | 2,290 |
| A worker stays on a core that another thread is using | 28.2 (27.5 to 28.9) | 74.4 | 2,420 |
| All three, as it was | 24.5 (24.4 to 26.3) | 73.5 | 2,570 |
| Not kept: a turn reads four packets of a socket at most | 25.3 (24.5 to 28.4) | 72.1 | 2,330 |
| Not kept: workers poll for 2 ms | 26.4 (24.4 to 26.5) | 72.8 | 2,290 |
| Not kept: pieces of 63 KiB, which fill a packet | 23.8 (23.6 to 24.7) | 68.3 | 2,170 |

**The guess was that these would close most of the gap, and it was wrong.** The three that were kept save a fifth of the packets, and perhaps 4% of the processor time. They save no time that the noise lets one see.
Copying by AVX2 was in every row, and was not timed alone. Larger pieces may gain 7%, and gained nothing in another run. They also move every chunk's bounds, and nobody has checked that ordered sums keep their bits.

**Pinning workers made it slower:** 35 to 37 ms against 25 to 30. The throw-away pins its calling thread too, which a library may not, and gains nothing by it. Never batching input, and sending trains
while a probe is unanswered, changed nothing that could be seen.

[`variants.patch`](data-path-variants.patch) has the code that was not kept.
