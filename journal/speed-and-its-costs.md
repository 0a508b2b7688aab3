# What the faster data path gained, and what it cost elsewhere

[Workers](workers.md), [trains](trains.md), [plain partial sums](several-ranks.md) and [the detector's changes](payload-as-evidence.md) were each measured alone. Here they are together:
"before" is `c8ec037e`, and "after" is `45611e12`, or for the races `82b8cb78`, which has the same product code. The two ran in turn, three times each, on a virtual AMD EPYC of 32 cores with no AVX-512.
Each cell gives every run, in order. Results were checked, and none was wrong.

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

The figures of [comparison.md](../docs/comparison.md) were not measured again. They are of `5b9bb17`.
