# What the faster data path gained, and what it cost elsewhere

[Workers](workers.md), [trains](trains.md), [plain partial sums](several-ranks.md) and [the detector's changes](payload-as-evidence.md) were each measured alone. Here they are together:
"before" is `c8ec037e`, and "after" is `45611e12`, or for the races `82b8cb78`, which has the same product code. The two ran in turn, three times each, on a virtual AMD EPYC of 32 cores with no AVX-512.
Each cell gives every run, in order. Results were checked, and none was wrong. [A second comparison](#the-second-comparison) is of later builds, and the README's figures are from [a third](last-comparison.md).

## The races

`benchmarks/race`, with the arguments in `benchmarks/readme/tables.py`, in ms. Open MPI's column is the algorithm with the best median of three.

| | Before | After | Gloo | Open MPI | Gain | Speed over the better rival's |
|---|--:|--:|--:|--:|--:|--:|
| 25 MiB | 90.2, 85.1, 61.7 | 26.8, 26.1, 23.8 | 43.1, 44.4, 37.7 | 23.2, 26.2, 26.1 | 3.3 | 1.00 |
| 256 MiB | 616, 770, 685 | 292, 242, 233 | 322, 338, 356 | 236, 245, 254 | 2.8 | 1.01 |
| 4 KiB | 0.82, 1.03, 0.88 | 0.51, 0.53, 0.51 | 7.98, 7.89, 7.75 | 0.034, 0.043, 0.046 | 1.7 | 0.08 |
| 25 MiB, 2 x 4 | 78.9, 80.3, 72.3 | 34.1, 32.7, 34.6 | 59.4, 56.4, 56.3 | 33.8, 31.3, 35.7 | 2.3 | 0.99 |
| 8 MiB, 1 Gbit/s | 55.1, 55.0, 54.8 | 54.9, 55.1, 55.1 | 101, 102, 101 | 73.0, 73.6, 72.9 | 1.0 | 1.32 |
| One NIC loses 0.5% | 69.9, 70.7, 69.9 | 70.3, 69.7, 70.6 | 106, 104, 101 | 82.3, 79.1, 74.1 | 1.0 | 1.13 |
| One NIC is dead | 72.4, 73.3, 73.3 | 75.7, 69.9, 70.7 | stalls | stalls | 1.0 | |

The aims were 2.0 for the first two rows and 1.5 for the fourth. All three are missed. The dead NIC's races ran beside the two rows above them, on other cores.

| A rank's processor seconds for each GB | Before | After | Gloo | Open MPI |
|---|--:|--:|--:|--:|
| 25 MiB | 3.20, 3.00, 2.55 | 2.86, 2.81, 2.62 | 1.29, 1.21, 1.13 | 0.86, 0.95, 0.99 |
| 256 MiB | 2.35, 2.73, 2.49 | 2.75, 2.47, 2.41 | 1.16, 1.15, 1.23 | 0.85, 0.91, 0.94 |
| 4 KiB | 219, 258, 216 | 124, 131, 118 | 886, 885, 866 | 8, 10, 11 |
| 25 MiB, 2 x 4 | 2.96, 2.92, 2.49 | 1.24, 1.20, 1.29 | 1.63, 1.56, 1.73 | 1.29, 1.17, 1.33 |
| 8 MiB, 1 Gbit/s | 4.45, 4.96, 4.42 | 4.06, 3.77, 4.25 | 1.73, 1.63, 1.84 | 8.10, 8.36, 8.22 |
| One NIC loses 0.5% | 6.92, 7.16, 6.89 | 6.99, 6.78, 7.10 | 1.93, 1.65, 1.85 | 9.17, 8.93, 8.43 |
| One NIC is dead | 7.26, 8.06, 7.40 | 7.93, 6.85, 7.33 | | |

So with one rank a host, the gain comes from using three cores, and not from less work. On 2 x 4 the work has halved, but a host sends 1.51 times the least that it must, where it sent 1.35.

**A step of 2 GiB** in uneven buckets, on 2 x 4 with one of four NICs losing 0.5%, ran once each: 7.72 s before, and 3.59 s after. That is still three times a training step of 1.2 s.
Processor seconds for each GB fell from 3.24 to 1.56, and the bytes sent rose from 1.34 to 1.50 times the least.

## Beside one TCP flow

`benchmarks/direct-links/beside_tcp.py --where switch`, for 8 s, or 5 s in the last row. In Mbit/s:

| Link and queue | TCP, before | TCP, after | The job, before | The job, after | % of a core, before | After |
|---|--:|--:|--:|--:|--:|--:|
| 200 Mbit/s, 256 KB | 73, 73, 82 | 99, 103, 102 | 123, 124, 114 | 96, 92, 93 | 45, 45, 44 | 40, 36, 38 |
| 1 Gbit/s, 1.5 MB | 536, 465, 505 | **436, 409, 460** | 435, 461, 448 | 471, 469, 454 | 85, 86, 85 | 87, 86, 86 |
| 5 Gbit/s, 1.5 MB | 1,118, 1,329, 1,246 | **1,087, 1,115, 1,063** | 904, 975, 988 | **901, 829, 872** | 90, 91, 91 | 91, 90, 90 |

TCP's share rose from 37% to 52% on the slowest link, at the job's cost. **At 1 Gbit/s TCP gets 14% less,** and its share fell from 53% to 48%.
The last link was never full, and a rank used under one core, so that row says nothing of workers. TCP got 13% less there, and the job 11% less. Neither loss has been traced.

## A gray link where links are the limit

`graywire run scenarios/link-bound.toml`:

| | Before | After |
|---|--:|--:|
| A step with no fault: ms | 699.1, 699.7, 698.4 | 699.5, 701.1, 702.0 |
| The link is left after: ms | 46, 55, 44 | 47, 47, 54 |
| It then costs | 1.017, 1.015, 1.019 | 1.020, 1.016, 1.015 |
| The worst step | 1.032, 1.030, 1.025 | **1.039, 1.043, 1.047** |
| Time lost: s | 0.203, 0.257, 0.201 | **0.265, 0.273, 0.264** |
| Queue drops | 0, 0, 0 | **2, 0, 9** |
| False reroutes, the twin's included | 0, 0, 0 | 0, **8**, 0 |

**One run broke P4,** by 8 false reroutes in its fault-free twin, and exited with 1. In that round the machine's processors waited 24 s for their host, against 3 to 13 s in the others.
[A switch that loses its processor](cost-of-the-fixes.md) gives that symptom, but that is no proof. Whole rounds, with the TCP runs, took 5 to 8% more processor time.

So the scenario ran four more times each, on a quiet host whose processors waited 2 s at most:

| | Before | After |
|---|--:|--:|
| A step with no fault: ms | 697.0, 701.7, 692.3, 695.3 | 694.9, 695.8, 693.2, 693.9 |
| The link is left after: ms | 48, 51, 49, 43 | 45, 52, 47, 51 |
| It then costs | 1.019, 1.013, 1.024, 1.023 | 1.021, 1.023, 1.023, 1.024 |
| The worst step | 1.028, 1.039, 1.040, 1.037 | 1.028, 1.040, 1.031, 1.035 |
| Time lost: s | 0.225, 0.255, 0.281, 0.276 | 0.242, 0.337, 0.260, 0.356 |
| Queue drops | 0, 0, 29, 0 | 0, 0, 0, 27 |
| Processor seconds | 752, 753, 712, 734 | 740, 771, 745, 796 |

None had a false reroute, and the worst step and the drops no longer differ. Time lost and processor time are still a little higher, though the ranges overlap.

## Random faults

`graywire campaign --direct --seeds 0..2999`, once each:

| | Before | After |
|---|--:|--:|
| Seeds that broke a promise of safety | 0 | 0 |
| Seeds that missed the 200 ms | 35 | **39** |
| A healthy link was left, or the wrong rank named | 12 | **15** |
| Calls that failed | 17,073 of 585,112 | 16,886 of 584,335 |

With [Z902](bugs/Z902-a-shared-search-keeps-a-worse-answer.md), 51 had missed. Any change of timing changes each seed's story, so differences this small may be chance. The seeds were not compared.

## What did not run

- `graywire sim scenarios/link-bound.toml` was given 30 s, and ended in that time at neither commit.
- The simulated table, its chart and the torchft table of `docs/performance.md` were not measured again.
- TCP beside a job whose workers are busy, and with other queues or with the cap at the host.
- The step of 2 GiB with no fault, or with a rival. Any physical NIC.

The figures of [comparison.md](../docs/internals/comparison.md) were not measured again. They are of `5b9bb17`.

## The second comparison

Here "before" is `cdda146d`, and "after" is `f180a3c6`, with the later work on [the data path](data-path.md) and [the other calls](other-calls.md). The two ran in turn, three rounds each with no round to warm up,
on the same kind of machine, with PyTorch 2.16.0. Both were raced by the later `benchmarks/race`. Each cell gives every run, in order. Every result was checked, and none was wrong.

The first four rows had the machine to themselves. The rest ran at once, on separate cores: the dead NIC on 12, the other races one after another on 12, and each trial of recovery on 4.
The machine's processors waited for their host 38, 0.2 and 7 s in the rounds before, and under 1 s in each round after. So **the first round before was disturbed,** which flatters the gains.

The last two rows are uneven traffic with heavy tails: `race.py buckets:bf16:93M skewed:bf16:19M --data cauchy`. The race has no Open MPI for those calls.

| Graywire, ms | Before | After | Gain | Speed over the best rival's in the same rounds |
|---|--:|--:|--:|--:|
| 25 MiB | 25.48, 24.95, 23.43 | 18.7, 17.56, 17.44 | 1.42 | 1.24 |
| 256 MiB | 296.7, 263.8, 242.4 | 195.8, 158.9, 177.6 | 1.49 | 1.38 |
| 4 KiB | 0.9202, 0.8016, 0.5368 | 0.4003, 0.4489, 0.5383 | 1.79 | 0.08 |
| 25 MiB, 2 hosts of 4 ranks | 33.2, 35.23, 32.99 | 26.28, 29.1, 34.16 | 1.14 | 1.14 |
| 8 MiB on links of 1 Gbit/s | 55.8, 55.39, 55.03 | 69.74, 67.92, 62.89 | **0.82** | 1.09 |
| ... and one NIC loses 0.5% | 70.63, 70.26, 70.95 | 77.66, 83, 89.46 | **0.85** | 1.00 |
| ... and one NIC is dead | 70.42, 70.6, 70.39 | 79.25, 75.65, 77.91 | **0.90** | the rivals stall |
| 93 MiB in uneven buckets | 204.6, 163.7, 176.7 | 132.7, 122.8, 135.3 | 1.33 | 2.44 |
| 19 MiB, skewed all-to-all | 32.33, 17.32, 17.45 | 16.02, 12.16, 11.3 | 1.44 | 1.43 |

**On links of 1 Gbit/s Graywire became slower,** by 23% with no fault, 18% with a lossy NIC and 10% with a dead one. In each of those rows every run after is slower than every run before, while the rivals' times held.
Processor time there rose 1.5 to 2.2 times. With the lossy NIC Graywire now only matches Open MPI. The cause was [Z3501](bugs/Z3501-workers-start-on-a-full-link.md).

The aims of 2.0 for the first two rows and 1.5 for the fourth are still missed. For 4 KiB and for four ranks a host, the ranges before and after overlap, and [other runs](other-calls.md) put the second at 0.93 of Open MPI's speed.
Earlier runs against Open MPI's ring alone gave 1.48 at 25 MiB (17.8, 18.4, 18.3 against 27.2, 27.0, 25.8) and 1.64 at 256 MiB (157, 162, 163 against 256, 267, 301). Neither lead was repeated here.

| The rivals, ms | In the rounds | Gloo | Open MPI's default | Its ring | Its Rabenseifner |
|---|---|--:|--:|--:|--:|
| 25 MiB | Before | 44.9, 41.57, 37.27 | 23.08, 24.11, 23.76 | 25.79, 22.6, 23.35 | 27.45, 25.93, 21.56 |
|  | After | 40.52, 47.12, 41.34 | 25.55, 24.23, 23.67 | 24.95, 22.32, 24.23 | 26.27, 19.88, 21.69 |
| 256 MiB | Before | 378.6, 338.4, 309.9 | 267, 268.2, 241.4 | 261.6, 232.1, 219.4 | 303.7, 277.9, 240.4 |
|  | After | 366.8, 319.3, 341.9 | 276, 263.3, 296.6 | 245.8, 242.1, 261.5 | 253.4, 220.1, 286.4 |
| 4 KiB | Before | 8.387, 7.813, 7.668 | 0.04267, 0.03393, 0.03559 | 0.1219, 0.09574, 0.08194 | 0.07716, 0.06853, 0.05847 |
|  | After | 7.876, 7.975, 8.313 | 0.03608, 0.03371, 0.03877 | 0.0961, 0.08932, 0.1217 | 0.06252, 0.05637, 0.0726 |
| 25 MiB, 2 hosts of 4 ranks | Before | 58.73, 56.91, 54.63 | 40.38, 39.32, 39.31 | 41.96, 33.67, 34.67 | 40.01, 35.32, 33.97 |
|  | After | 53.31, 55, 56.25 | 34.7, 33.22, 32.65 | 39.49, 33.29, 34.22 | 37.4, 32.24, 35.93 |
| 8 MiB on links of 1 Gbit/s | Before | 105.1, 105.7, 104.8 | 84.79, 84.76, 89.77 | 76.59, 72.33, 80.02 | 83.04, 82.38, 85.65 |
|  | After | 101.5, 103, 101.4 | 82.24, 83.36, 82.55 | 74.13, 72.3, 75.71 | 82.94, 75.92, 77.19 |
| ... and one NIC loses 0.5% | Before | 105.6, 101.4, 104.5 | 86.13, 83.53, 85.59 | 84.23, 82.39, 83.53 | 84.69, 86.79, 83.38 |
|  | After | 101.5, 104.3, 101.8 | 84.7, 85.25, 90.07 | 82.9, 82.66, 86.58 | 88.63, 83.19, 98.97 |
| 93 MiB in uneven buckets | Before | 477.2, 313.8, 327.9 |  |  |  |
|  | After | 320.6, 325.5, 323.2 |  |  |  |
| 19 MiB, skewed all-to-all | Before | 23.63, 13.51, 16.04 |  |  |  |
|  | After | 18.99, 17.42, 15.48 |  |  |  |

With the dead NIC, all four stalled in all six rounds. The README and the next table take the rivals from the rounds after, and Open MPI's algorithm with the best median there.

| A rank's processor seconds for each GB | Before | After | Gloo | Open MPI |
|---|--:|--:|--:|--:|
| 25 MiB | 2.9, 2.7, 2.44 | 1.95, 1.79, 1.83 | 1.13, 1.24, 1.22 | 0.984, 0.75, 0.821 |
| 256 MiB | 2.87, 2.5, 2.2 | 1.94, 1.61, 1.83 | 1.26, 1.11, 1.01 | 0.893, 0.871, 0.939 |
| 4 KiB | 227, 192, 131 | 97.5, 110, 131 | 906, 891, 935 | 8.78, 8.26, 9.33 |
| 25 MiB, 2 hosts of 4 ranks | 1.25, 1.32, 1.22 | 1.06, 1.06, 1.22 | 1.42, 1.51, 1.54 | 1.33, 1.26, 1.2 |
| 8 MiB on links of 1 Gbit/s | 4.51, 4.14, 4.22 | **9.92, 8.32, 9.42** | 2.11, 2.11, 2.11 | 8.35, 8.24, 8.39 |
| ... and one NIC loses 0.5% | 7.45, 6.98, 7.16 | **13.5, 13.8, 9.69** | 2.37, 2.1, 2.13 | 12, 9.29, 10.8 |
| ... and one NIC is dead | 7.3, 7.17, 7.3 | **11.9, 10.7, 9.14** |  |  |
| 93 MiB in uneven buckets | 4.5, 3.9, 4.16 | 3.19, 2.98, 3.23 | 3.81, 3.86, 4.02 |  |
| 19 MiB, skewed all-to-all | 2.21, 2.09, 2.16 | 1.69, 1.44, 1.26 | 0.667, 0.62, 0.637 |  |

### Recovery under the launcher

`benchmarks/hsdp/recovery.py faults --count 1` and `cost --count 30`, in the same rounds. Every step of every rank left the plain loop's weights. Bold figures miss their aim.
The job is a Llama of two layers under HSDP, on two hosts of two ranks and a spare, all on loopback. A rank has 195 MB of state, and `every` is the default.
The last column is the first measurement, of an earlier build on three busy cores, with `faults --count 2` and `cost --count 50`.

| | Aim | Before | After | At first |
|---|--:|--:|--:|--:|
| A killed rank: s until the replay | 3 | 1.56, 1.89, 1.50 | 1.50, 1.48, 1.71 | 1.7, 1.9 |
| ... s lost | 10 | **13.58, 11.88, 10.66** | **10.22**, 8.72, 9.67 | **18.6, 15.6** |
| ... steps run again | | 8, 8, 7 | 7, 6, 6 | 8, 6 |
| A killed host: s until the replay | 3 | 2.65, 2.31, 2.33 | 2.60, 2.62, 2.92 | **3.5**, 2.9 |
| ... s lost | 10 | **21.06, 16.71, 15.78** | 4.42, **15.75, 15.81** | 6.6, 10.0 |
| ... steps run again | | 13, 13, 12 | 1, 11, 11 | 1, 2 |
| A silent host: s until the replay | 6 | 3.48, 3.38, 3.41 | 3.89, 3.73, 3.87 | 4.2, 4.3 |
| ... s lost | 10 | 8.20, 8.23, 7.56 | 8.33, 7.12, 7.23 | **12.6**, 9.8 |
| ... steps run again | | 3, 4, 4 | 3, 2, 2 | 3, 2 |
| A step before the faults: s | | 1.37, 1.19, 1.27 | 1.09, 0.98, 1.07 | 1.8 |
| With no fault, a plain loop's step: s | | 1.106, 0.972, 1.056 | 1.003, 1.041, 1.078 | |
| A step under `train`: s | | 1.243, 1.151, 1.115 | 1.029, 1.060, 1.094 | |
| ... over the plain loop's | 1.03 | **1.124, 1.184, 1.057** | 1.025, 1.018, 1.014 | |
| ... over its own code's | 1.03 | **1.033, 1.038, 1.031** | 1.030, **1.037**, 1.027 | **1.035** |

The replay begins later than it did, by 0.5 s for a silent host and 0.3 s for a killed one, whose ranges overlap. That has not been traced.
The seconds lost depend on how long after a snapshot the fault falls. Every run drew its faults from seed 1, so these are few such moments, and no average over them.
The plain loop runs after the loop under `train`, when the machine's other cores were doing other things. The ratio to a step's own code is the steadier one, and lies at the aim.

TCP beside the job, the gray link's scenario, the random faults and the tables of `docs/performance.md` were not part of this comparison.
