# The main job after the budget, on 16, 64 and 500 machines

**A whole step of 2 GB among 4,000 ranks takes 120 s with the defaults, where `9fe4f9d0` took about 460 s on other machines.** The target is met on 16 machines and missed on 64. No element was wrong and no call failed in any run.

## The method

This answers [the third and fifth questions](main-job-within-a-budget.md#the-questions-for-separate-machines), by [the same method](where-the-time-goes.md#the-method). The build is `feadc611`, a release without LTO. It has its defaults, but for a deadline of 300 s.

    NICS=8 GRAYWIRE_DEADLINE=300 DIR/main_job.py --hosts HOST,... --index INDEX --programs DIR --out OUT --limit 700 --patience 400 whole_steps:2000000000:4:1

512 machines were refused again, so full size is 500 of three cores. The smaller sets have four cores a machine.
**Each size is another set of machines, and sets differ up to threefold,** so only runs within one set compare closely. Their network is a slow tunnel on the servers' own cores, so the times say nothing of real servers.

**The limit** is the larger of two times, from bare TCP just before the jobs: two buffers at the median server's rate, and one at the slowest's. The second is the softer one, since [a step has beaten it](busy-servers.md#a-whole-step-with-the-defaults-beside-gloo).

## Where the time goes

Each column is one run.

| Servers | 16 | 64 | 500 |
|---|--:|--:|--:|
| Bare TCP into the median server; the slowest, MB/s | 136; 99 | 133; 80 | 127; 31 |
| Two buffers at the median's rate; one at the slowest's | 29.4; 20.2 s | 30.0; 24.9 s | 31.4; 65.4 s |
| **A step of 2 GB, in four parts** | **31.2 s** | **78.3 s** | **119.6 s** |
| Over each of those, with the limit in bold | **1.06**; 1.5 | **2.6**; 3.1 | 3.8; **1.8** |
| Its quarters, s | 7.65, 8.12, 7.59, 7.80 | 21.7, 21.4, 18.3, 16.9 | 30.1, 30.0, 28.5, 30.9 |
| Wrong elements; links left | 0; 0 | 0; 0 | 0; 0 |
| **Seconds until half of the servers, 90% and the last** | | | |
| The job has started | 0.22, 0.23, 0.23 | 0.47, 0.50, 0.51 | 1.55, 1.56, 1.61 |
| The slowest quarter's first bucket is held | 0.57, 0.58, 0.59 | 4.14, 4.16, 4.18 | 1.61, 1.71, 1.73 |
| Its middle one | 4.99, 5.07, 5.19 | 15.1, 15.1, 15.1 | 17.0, 17.0, 17.0 |
| All 20 | 8.11, 8.11, 8.11 | 21.7, 21.7, 21.7 | 30.8, 30.8, 30.8 |
| All have committed and returned | 8.12, 8.12, 8.12 | 21.7, 21.7, 21.7 | 30.9, 30.9, 30.9 |
| **Single calls: typical; the slowest 1%** | | | |
| 25 MiB | 0.47; 0.53 s | 1.4; 1.7 s | 2.1; 3.1 s |
| 4 KiB | 14; 88 ms | 32; 133 ms | 66; 246 ms |
| **The median server's cores, until 90% hold the result** | | | |
| Computing: the ranks' own time | 26% | 17% | 18% |
| Sending: the ranks' time in the kernel | 14% | 9% | 8% |
| Sending: the tunnel, and interrupts | 30% | 16% | 16% |
| On disk | 0 | 0 | 0 |
| Waiting for the host | 4% | 3% | 2% |
| **Waiting for other servers** | **27%** | **53%** | **55%** |
| **The median server's traffic** | | | |
| Payload, in buffers; all bytes | 2.28; 2.26 | 2.50; 2.50 | 2.60; 2.62 |
| Of which second copies | 0.01 | 0.02 | 0.02 |
| Packets for each MB of buffer | 88 | 111 | 140 |

The ranks count payload until they return. All bytes are sampled, and end once 90% hold the result, so they can be fewer.
At full size, all bytes were 9.07 buffers at `9fe4f9d0` and 6.61 at `7bb75e00`. The first of those took 256 s even with detection off, and neither completed a step with the defaults.

**The last were slower machines.** They had no fault. There is no tail, since the others wait for them all along.

| Among | The server | Idle | Stolen | Payload, in buffers | Buckets of 80 with which it was last |
|---|---|--:|--:|--:|--:|
| 16 | The busiest, whose memory copied at 7.2 GB/s for the median's 11.3 | 9% | 17% | 2.14 | 35 |
| 64 | The busiest | 21% | 43% | 2.01 | 10 |
| 64 | The one that was most often last | 33% | 35% | 1.99 | 25 |
| 500 | The busiest, whose memory copied at 2.6 GB/s for 11.4 | 7% | 12% | 1.71 | 18 |
| 500 | The second busiest | 10% | 62% | 1.71 | 11 |
| 500 | The fifth | 19% | 49% | 1.92 | 8 |

Late in the step, 93 to 98 of the 500 were [spared](busy-servers.md). No job of that size had spared a server before.

## Beside `c39960d5` and Gloo

Each figure is one job's quarter of a step, 500 MB. The two builds took turns, and the other jobs came after them. Gloo is PyTorch 2.13's.

| | 16 servers | 64 servers |
|---|--:|--:|
| `feadc611` | 8.64, 9.19, 7.77 s | 15.6, 17.2, 16.1 s |
| `c39960d5` | 24.9, 23.8, 22.6 s | 29.0, 26.0, 29.5 s |
| **The speed over `c39960d5`'s, by the medians** | **2.8** | **1.8** |
| Packets for each MB: now; `c39960d5` | 90 to 93; 242 to 268 | 103 to 108; 308 to 329 |
| 25 MiB alone: now; `c39960d5`; Gloo | 0.48 to 0.58; 1.5 to 2.1; 1.5 s | 0.68 to 1.3; 2.2 to 2.9; 5.4 s |
| 4 KiB: now; `c39960d5`; Gloo | 13 to 19; 20 to 38; 1,140 ms | 26 to 38; 70 to 116; 4,150 ms |
| With detection off | 9.02 s | **34.2**, 11.5 s |
| Its packets for each MB | 88 | 109, 92 |
| With one link losing 0.5%, which was left | 8.57 s | 14.2 s |
| Gloo | 37.1 s | 27.3 s for 200 MB |
| **The whole step's speed over Gloo's, for each byte** | **4.8** | **3.5** |

Gloo ran once on each set. On an earlier set of 16 it [took 16.7 s](last-runs-at-size.md#1-whole-steps), and beside that the speed would be 2.1. Neither it nor `c39960d5` ran on the 500.
Detection has no cost that can be seen on 16 machines. On the 64, the two runs without it differ threefold, so they cannot show its cost.

## The targets

| Target | Measured | |
|---|--:|---|
| 16 machines: within 1.5 times the limit, from 3.1 | 1.06 | Met |
| 64 machines: within 2.0 times, from 3.9 | 2.6 | **Missed.** The three quarters that took turns had 2.1 to 2.3 |
| Twice Gloo's speed on both | 4.8 and 3.5 | Met |
| Full size: a whole step, with an aim of twice the limit | 1.8 | Met by the usual count, on 500 servers and not 512. **Missed by the median's rate,** at 3.8 |

The other targets are in the entries for [probes](one-budget.md), [retries](retry-window.md), [agents](watched-links.md), [4,096 ranks](main-job-within-a-budget.md#3-among-4096-ranks) and [large calls](bound-by-processors.md#the-rows).

| What stands in the way | The measurement |
|---|---|
| Every bucket waits for the slowest machine, which must sum and copy its own ranks' buffers even when it is spared | Among the 500, the two busiest were idle for 7 and 10% though they sent only 1.7 buffers, and the median server for 55%. Among the 64, two that had lost 35 and 43% of their cores were last with 35 of the 80 buckets |
| The slowest machine changes | Among the 64, three different servers were the busiest in the new build's seven jobs. In the job of 34.2 s the busiest had lost 45% of its cores, and still sent a full 2.54 buffers. The job with least stolen, 20% at most, took 11.5 s, which is 1.6 times its limit |
| A byte costs more in a larger job | For each GB the median server used about 43 core-seconds among 16, 65 among 64 and 75 among 500. It sent 88, 111 and 140 packets for each MB |

The step is thus not level: on networks of the same median rate, 500 servers took 3.8 times as long as 16, with three quarters of the cores each.
Theft does not explain all of the miss on 64, since even the busiest server was idle for a fifth of the step. That was not traced.

## What went wrong in measuring

- After the step at full size had been checked, ranks on 14 servers had not exited 3 s after their first neighbour, and the rig killed them. That happened on one server of the 64 with `c39960d5`, and [in an earlier run](where-the-time-goes.md#what-went-wrong-in-measuring). It was not traced.
- The files were collected before two of the 16 servers had written their record of Gloo's job, so its figures are of the other 14.

The three sets took 307 core-hours.
