# What holds a large all-reduce at Open MPI's speed

## The problem

The aim is twice the better rival's speed, with 4 hosts of 3 cores and one rank each. [Workers](workers.md) and [trains](trains.md) reached 0.87. A throw-away data path had reached 2.0,
so each difference from it was a suspect.

## Where it stands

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

## The roofline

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

## What was tried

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

[`variants.patch`](../benchmarks/data-path/variants.patch) has the code that was not kept.

## What comes next

1. The passes themselves. Results could go straight to the caller's buffer, with the staged input kept to undo them. Leaving out the last copy gained the throw-away 1.23.
   But a buffer would then be touched before the commit, which is a change of promise.
2. Receive a train straight into its block, send the input from where it lies, and tag a result once for all its readers. The throw-away does all three, and by the profile they are worth under a tenth together.
3. Handle a train whole in the driver and the scoreboard, for MTU 1,500.
4. Probes are over half of the packets. Find how many of them fall within calls.
