# The third comparison with c8ec037e

`benchmarks/readme/round.py` ran three times for each build, in turn, on a virtual AMD EPYC of 32 cores with no AVX-512. Every result was checked, and none was wrong. Each cell gives every run, in order.

**"After" is not quite the product.** It is the Rust code of `f99f6dfc` with [`turns.patch`](data-path-turns.patch) and `address.patch`, which has since been applied.
The first acts only where workers run and a NIC is out of service, as in the rows marked \*. The second acts only on replayed heads.

**The first round after was disturbed** from the scenario on. The processors waited 2,081 s for their host, against 1 s in the other two, and 37, 0.3 and 34 s in the rounds before.
So most medians after are the worse of two quiet runs. The first four rows and the scenario had the machine to themselves, and the rest ran four at a time.

| ms | Before | After | Gloo | Open MPI's best | Speed over the better rival's | Aim |
|---|--:|--:|--:|--:|--:|--:|
| 25 MiB | 61.7, 55.8, 74.5 | 16.5, 16.2, 19.3 | 37.7, 36.7, 41.8 | 22.8, 19.9, 23.4 | **1.38** | 2.0 |
| 256 MiB | 763, 579, 675 | 128, 122, 169 | 316, 297, 344 | 239, 208, 242 | **1.86** | 2.0 |
| 4 KiB | 0.95, 0.66, 1.12 | 0.39, 0.38, 0.39 | 7.41, 7.65, 7.86 | 0.034, 0.028, 0.034 | 0.09 | |
| 25 MiB, MTU 1,500 | 113, 69, 111 | 18.8, 18.4, 17.8 | 39.6, 35.6, 39.4 | 25.2, 22.4, 23.1 | **1.26** | 1.5 |
| One core a host | 88.6, 83.9, 85.1 | 74.6, 40.4, 43.1 | 108, 46.4, 49.0 | 54.1, 26.9, 27.9 | **0.65** | 1.0 |
| 2 hosts of 4 ranks | 79.0, 70.8, 81.4 | 265, 30.0, 31.4 | 191, 70.0, 73.6 | 59.6, 26.4, 30.0 | **0.95** | 1.5 |
| Reduce-scatter | 34.2, 33.2, 46.9 | 88.3, 10.7, 12.1 | 131, 45.5, 55.8 | | 4.6 | 1.5 |
| All-gather | 34.1, 25.6, 34.9 | 49.1, 10.1, 9.9 | 66.6, 26.4, 31.5 | | 3.1 | 1.5 |
| All-to-all | 35.8, 31.9, 33.1 | 40.3, 11.5, 12.7 | 38.5, 13.4, 15.7 | | **1.23** | 1.5 |
| The same, skewed | 43.1, 40.7, 40.5 | 53.9, 14.6, 14.3 | 50.6, 19.8, 20.5 | | **1.40** | 1.5 |
| Sends | 46.1, 32.0, 38.8 | 86.2, 18.7, 16.7 | 42.9, 22.9, 22.6 | | **1.23** | 1.5 |
| Cauchy, 7,013 KiB | 26.0, 21.0, 26.2 | 34.3, 7.1, 7.4 | 37.3, 13.9, 14.4 | 16.5, 5.3, 5.8 | 0.79 | |
| Cauchy, 61 MiB of `f32` | 177, 116, 146 | 227, 42.7, 42.9 | 201, 80.3, 90.3 | 150, 53.5, 57.8 | 1.35 | |
| Cauchy, 93 MiB in buckets | 331, 290, 322 | 332, 108, 123 | 650, 304, 315 | | 2.6 | |
| 8 MiB at 1 Gbit/s | 55.0, 54.3, 55.1 | 94.3, 55.0, 54.3 | 112, 101, 105 | 86.8, 73.9, 72.5 | 1.34 | |
| ... one NIC loses 0.5% | 70.3, 70.0, 69.7 | 70.2, 69.8, 69.3 | 102, 105, 101 | 84.6, 76.2, 82.9 | 1.19 | |
| ... one NIC is dead | 70.6, 70.2, 71.8 | **74.0, 73.0, 74.0** | | | | |
| ... the same on one core | 72.7, 71.6, 74.0 | 88.7, 69.4, 69.4 | stalls | stalls | | |
| 25 MiB, four NICs | 105, 95.2, 96.2 | 30.2, 21.5, 20.2 | | | | |
| ... one loses 0.5% \* | 97.9, 83.1, 112 | 25.5, 19.8, 23.6 | | | | |
| ... one is dead \* | 98.1, 93.1, 108 | 23.9, 23.5, 21.9 | | | | |
| 2 GiB on 2 x 4, a gray NIC \* | 5,938, 5,249, 6,509 | 8,997, 3,248, 3,456 | | | | |

Round by round, 256 MiB ran at 1.86, 1.71 and 1.43 of Open MPI's speed. Nothing was done for that row since it measured [1.38](speed-and-its-costs.md#the-second-comparison), so **the difference is the machine's, and no gain.**
With a dead NIC at 1 Gbit/s Graywire is still 5% slower than it was. On one core it is not, which points at workers, but that was not traced. On a starved host Graywire lost far more than its rivals did.

| A rank's processor s for each GB | Before | After | Gloo | Open MPI |
|---|--:|--:|--:|--:|
| 25 MiB | 2.51, 2.13, 2.82 | 1.67, 1.64, 1.89 | 1.10, 1.06, 1.23 | 0.85, 0.74, 0.88 |
| 256 MiB | 2.81, 2.16, 2.50 | 1.37, 1.25, 1.78 | 1.11, 1.01, 1.22 | 0.91, 0.79, 0.88 |
| 8 MiB at 1 Gbit/s | 4.59, 3.53, 4.78 | 5.77, 3.21, 3.67 | 4.21, 1.88, 2.08 | 9.18, 8.31, 8.17 |
| ... one NIC loses 0.5% | 7.16, 6.52, 7.47 | 7.42, 7.07, 7.07 | 2.59, 1.84, 1.83 | 12.1, 8.59, 10.5 |

The first two are 0.67 and 0.55 of what they were, where the aim is 0.6. The third was 9.4 before [Z3501](bugs/Z3501-workers-start-on-a-full-link.md) was mended.

| Faults | Before | After | Gloo |
|---|--:|--:|--:|
| `link-bound.toml`: a step with no fault, ms | 698, 695, 697 | 1,640, 692, 691 | |
| The link is left after: ms | 49, 48, 49 | 155, 46, 46 | |
| It then costs | 1.015, 1.018, 1.019 | 0.869, **1.025, 1.026** | |
| The worst step | 1.039, 1.028, 1.056 | 1.227, 1.031, 1.035 | |
| Seconds lost | 0.32, 0.22, 0.26 | 0, 0.24, 0.29 | |
| False reroutes | **8**, 0, 0 | 0, 0, 0 | |
| Under torchft, s lost: a replica is killed | 1.19, 1.16, 1.16 | 1.82, 1.19, 1.21 | 0.90, 0.98, 1.26 |
| A replica is paused | 5.13, 5.08, 5.20 | 1.23, 5.03, 4.93 | 5.43, 5.28, 0.92 |
| A NIC loses 5% | 0.18, 0.02, 0.25 | 0.23, 0.22, 0.26 | 14.4, 11.6, 13.5 |
| A NIC dies | 0.16, 0.06, 0.26 | 0.16, 0.02, 0.16 | stalls |

## The product itself

`d6b205a8`, with no patch, then ran in turn with `c8ec037e` on a quiet machine, one race at a time and with no rival.

| 25 MiB, ms | Before | After |
|---|--:|--:|
| Two NICs | 89.1, 79.5, 84.3 | 16.2, 17.8, 17.2 |
| ... processor s for each GB | 3.31, 3.07, 3.06 | 1.72, 1.84, 1.82 |
| Four NICs | 97.0, 105, 108 | 22.5, 21.2, 21.7 |
| ... one loses 0.5% | 106, 110, 85.4 | 29.8, 29.9, 32.0 |
| ... one is dead | 106, 103, 108 | 29.2, 30.2, 29.4 |

## Two designs for a lost NIC

In the plan of the patch's test, the weak server owns nothing. The other three then have cells of 80 KiB, and each takes two packets.

| One NIC of four loses 5%, on a very busy machine | 25 MiB, ms | A healthy host's packets for each call |
|---|--:|--:|
| As it is | 35.9, 20.4 | 4,669 |
| Owners take turns at whole cells | 19.1, 29.0 | 3,963 |
| The plan ignores the lost NIC | 20.0, 18.7 | 3,560 |

Those times are mostly noise: with no loss it took 37.8 and 35.7. The last design would cost a third where fast links are the limit. With turns, the first table has 1.10 and 1.09 of the healthy time, by medians,
where the product has 1.38 and 1.36. The two were not timed in turn on a quiet machine. The patch passes the planner's and the engine's tests, but no outside check has run on it, so it is not in the product.

## Where a worker's time goes

One worker's samples at 25 MiB, on an EPYC with AVX-512:

| What | % |
|---|--:|
| Staging, overwriting and copying out | 11 |
| The kernel copies what is received | 9 |
| Exact sums | 4 |
| Digests | 3 |
| First touches of huge pages, nearly all in one burst | 10 |
| The rest of the kernel: packets, polling and yielding | 42 |
| The rest of Graywire and the C library, with no item over 1 | 21 |

That agrees with [the roofline](data-path.md#the-roofline): passes over bytes are about a quarter, and no function is worth mending alone. Shares that follow each thread's speed were not tried. One core a host and the call of 7 MiB were not profiled.

`round.py` failed the type check, and was taken out of the tree. `git show 82955bd6:benchmarks/readme/round.py` gives it.
