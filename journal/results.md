# Where the figures stand

Real processes on a virtual machine with 32 Intel cores, whose own speed varies: fault-free steps of `gray-link` took from 200 to 300 ms
within three hours. One twin serves five seeds, and a median ratio is uncertain by about 0.02. `f72d403` differs from `a3b7ce9` only in who passes a verdict
on in a small job, and in the model's prices.

## Since the scheduler

Everything below this section was measured on earlier code. [scheduler.md](scheduler.md#where-it-stands) and [regret.md](regret.md#with-the-scheduler) have the simulated figures.

Seeds 0 to 99,999 of the campaign were run again just before congestion control was added to direct mode. No sum was wrong and no outcome split in 12.0 million calls, nor in 12,800 new seeds with unruly callers.
**Five seeds fail other checks,** and are kept as known failures. In four a healthy link was given no payload for a step, which the judge now counts as a false reroute; they have not been traced.
In 51407 a rank that had been paused and fenced is said to have called before it had recovered, which is the right server and a misleading cause. 564 seeds missed the 200 ms.

`fa5cb70` against a draft of `d5372be`, in three alternating rounds on a 32-core EPYC whose host was busy. The median round, and the worst:

| | `fa5cb70` | Now |
|---|--:|--:|
| 2 x 8, 64 MiB, `ordered`, ms | 71 (80) | 77 (80) |
| 16 x 1 | 163 (176) | 182 (184) |
| 2 x 8, 4 KiB, us | 115 (116) | 134 (150) |
| 16 x 1 | 299 (331) | 287 (320) |
| `link-bound`: steps after the fault, over those before | 1.023 (1.032) | 1.032 (1.052) |
| Rerouted in, ms | 43 (44) | 52 (52) |

So **fault-free calls are probably 8 to 16% slower** in three rows of four, though only the third row's ranges do not overlap. It has not been profiled.
In one round the host starved the machine, and `link-bound` **broke P4:** healthy links were given no payload for a step, 40 times. The likely cause is that the scheduler avoided ranks that were not running. That has not been traced.

## Faults

`benchmarks/reports/faults` has twenty seeds of every shipped fault under both transports, at `a3b7ce9`.
The sweep with one plan for all lanes (`faults-one-plan`) is beside it, and the one after it is in commit `4cdde29`.
Median ratios, go-back-N and selective repeat:

| | One plan | [A plan for each lane](lost-lanes.md) | [And no slivers](slivers.md) | Target |
|---|--:|--:|--:|--:|
| `gray-link` | 1.029, 1.034 | 1.006, 0.992 | 0.994, 0.990 | 1.05 |
| `dead-link`, the dead one | 1.100, 1.093 | 1.081, 1.095 | 1.060, 1.039 | 1.09 |
| and then the gray one | 1.131, 1.110 | 1.062, 1.075 | 1.056, 1.035 | 1.09 |
| Two NICs | 1.083, 1.091 | 1.049, 1.035 | 1.064, 1.056 | 1.12 |
| `sick-switch` | 1.103, 1.084 | 1.067, 1.067 | 1.105, 1.103 | 1.15 |

- **A ratio under 1 is no gain from a fault.** The twin waits for cores as well as links, at 1.54 times the floor on `gray-link` and 1.66 on `dead-link` (1.61 the time before), and that hides part of
  a lost link's cost. A twin's median also includes its first four steps, which are slower. The evidence that slivers mattered
  is [the trial within one run](slivers.md#what-was-tried-on-real-processes), and not these columns.
- The last two rows are *worse* than before. They ran in a faster half hour, with twins at 1.42 and 1.50 times the floor where they had been at 1.50 and 1.66.
- So five more seeds of `dead-link` (`faults-faster-hour`) were run then, with its twin at 1.50. Their medians were 1.03 to 1.05.
- `flapping` and `congestion` ran one at a time on machines of 8 cores, where their twins took 2.1 and about 5 times the floor.
- Detection cost 0.7% and 0.4% of a congested step at the median of twenty pairs, and 2.3% at worst. That was at `4cdde29`, and was not measured again.
- An earlier sweep (`faults-first-ten`) of ten seeds was worse for two NICs (1.124), and once reached 1.27 on `dead-link`.

## Right answers

At `a3b7ce9`, seeds 0 to 99,999 of the campaign broke nothing in 12.1 million calls. Nor did 20,000 seeds that had not been seen, 3,000 long ones, or 1,016 kills, pauses and
partitions of real processes. At `f72d403` the 100,000 and 1,500 long ones were clean again. Seed 104117 failed the judge until [the system was mended](resuming.md). The five planted bugs were last hunted at `d8cfdf5`, and all were caught.

## Congestion for hours, at a3b7ce9

Three simulated hours (`sim-healthy-hours.txt`) of all 8,192 links lost 23.4 million frames on wires and 4.9 billion in queues, and no link was left. The bound is 1.1e-6.
Eight real ranks then ran the 9,600 steps of `congestion-hour` in 3,652 s, and announced no link leaving service. That was the run's twin, which has the same congestion and loss.
The second hour was not waited for, so there is no judged report of it; the one at `40c6c15` is [below](#one-run-each-at-5d30a6e).

## Speed and size, at a3b7ce9

Three alternating rounds on an idle 32-core AMD EPYC. The median round, and the worst. The host disturbed `c566c78`'s first.

| | `c566c78` | `a3b7ce9` | Gloo | Open MPI: TCP; shared memory |
|---|--:|--:|--:|--:|
| 2 x 8, 64 MiB, `ordered`, ms | 118 (150) | 63 (66) | 183 (185) | 245 (245); 132 (160) |
| The same, `exact` | 147 (185) | 97 (102) | | |
| 16 x 1, 64 MiB, `ordered` | 263 (323) | 162 (169) | | |
| 16 x 1, 4 KiB, `ordered`, us | 563 (1,066) | 224 (304) | 13,654 (14,394) | 147 (149); 15 (16) |
| `floor`, over the floor | 2.04 (2.29) | 1.47 (1.59) | | |
| The same, `exact` | 2.36 (2.72) | 1.76 (1.77) | | |
| MiB a server, 2 x 8; 16 x 1 | 167; 72 | 114; 75 | | |
| An idle rank, % of a core | 0.68 to 0.74 | 0.40 to 0.50 | | |

There 16 x 1 is **1.13 times as fast as Gloo,** short of 1.2, and `floor` **misses both limits.** On the Intel machine, at `f72d403`, `floor` took 1.21, 1.22 and 1.24 times the floor, which also **misses 1.2,**
and 1.39 to 1.45 with exact sums. [fabric-speed.md](fabric-speed.md#the-same-on-an-epyc-where-it-is-a-half) and [direct-speed.md](direct-speed.md#sending-from-the-callers-buffer) have the profiles.

| Simulated, on the EPYC | Seconds, three runs | GiB | Rerouted, and the ratio |
|---|--:|--:|---|
| `corvane` | 264, 265, 284 | 16.1 | The gray link in 21 ms, 1.004; the leaf in 29 ms, 1.102 |
| `corvane-32768` | 133, 133, 157 | 39.1 | 17 ms, 1.021 |

The `sim-corvane` reports in `benchmarks/reports` are of an earlier version; `benchmarks/simulated/run` writes them afresh.

## Speed, at d8cfdf5

Median of three alternating rounds, and the worst round. Every program was a fifth or so slower than [the time before](#speed-at-825da3f).

| 16 ranks | 64 MiB, ms | 4 KiB, us |
|---|--:|--:|
| 2 x 8, `ordered`; `exact` | 64.7 (77.5); 71.7 (72.0) | 82 (85); 83 (107) |
| 16 x 1, `ordered`; `exact` | 126 (132); 132 (144) | 205 (212); 217 (222) |
| Gloo | 185 (188) | 12,730 (12,940) |
| Open MPI over TCP; shared memory | 226 (227); 146 (148) | 133 (134); 21 (23) |

4 KiB was slower by more than that, but so was the earlier version: in two alternating rounds 16 x 1 took 208 and 220 us at `a6f1e2c`, and 205 and 178 now.
Memory was 108 MiB a server of 320 allowed, and 77 of 208; an idle rank took at most 0.62% of a core.
`floor` took 1.25 times the floor (1.26 at worst), which **misses 1.2**, and 1.48 with exact sums.

## Speed, at 825da3f

Median of three alternating rounds, and the worst round. The load from earlier work had only just ended.

| 16 ranks | 64 MiB, ms | 4 KiB, us |
|---|--:|--:|
| 2 x 8, `ordered`; `exact` | 54.8 (60.7); 62.6 (67.6) | 45 (57); 51 (54) |
| 16 x 1, `ordered`; `exact` | 116 (116); 105 (126) | 117 (123); 147 (154) |
| Gloo | 143 (155) | 10,400 (10,720) |
| Open MPI over TCP; shared memory | 169 (173); 100 (113) | 109 (112); 19 (20) |

16 x 1 is 1.24 times as fast as Gloo here, but was [1.11 on an EPYC, and 1.06 here on a busier day](direct-speed.md), so 1.2 is not safe.
Memory was 114 MiB a server of 320 allowed, and 77 of 208; an idle rank took 0.49% of a core.

`floor`, three runs of 16 steps: 1.21, 1.22 and 1.23 times the floor, which **misses 1.2**. With exact sums, 1.38 to 1.42.
The suite passed on two cores at `0e24481`, in 7 min 35 s once built.

## Earlier: twenty seeds

Go-back-N and exact sums unless stated. Median, with the worst in brackets. Every run kept up, and none had a wrong element or a false reroute.

| | Commit | Twin over floor | Rerouted, ms | Settled ratio | Weak server, MB a step (twin) |
|---|---|--:|--:|--:|--:|
| `gray-link` | dc1e9f2 | 1.45 (2.32) | 41 (73) | 1.021 (1.063) | 116 (133) |
| `dead-link`, the dead one | 5d30a6e | 1.54 (1.72) | 75 (79) | 1.089 (1.137) | 119 (133) |
| and then the gray one | | | 45 (98) | 1.089 (1.145) | 119 (132) |

A twin serves seven seeds. `gray-link`'s first ran while other work shared the machine, took 324 ms, and so flatters seeds 1 to
7. The other thirteen have a median of **1.026**, which is the figure to quote. `dead-link`'s ratio is only just within 1.09.

Two earlier sweeps were worse, and are kept beside these.

- `gray-link` while other work shared the machine: median 1.043, but three seeds broke P3, at 1.23, 1.26 and 1.49.
  Their reports said that the machine had kept up, because that looks at the switches and not at starved ranks.
- `dead-link` with a plan that overloaded the emulated spines: see [fault-cost.md](fault-cost.md). That was mended.

## One run each, at 5d30a6e

| | Result |
|---|---|
| `gray-link` | 35 ms; 1.045; twin 197 ms. This is the README's picture |
| The same with two NICs | 48 ms; 1.102 |
| The same with selective repeat, 18 steps | 35 ms; 1.016 |
| The same on a static ring with no detector, 14 steps | 1.69 |
| `sick-switch` | 24 links left in 34 ms, each once; 1.077 |
| `flapping`, 70 steps | One removal; back 1.0 s after it last lost a frame |
| `congestion` | 411,168 queue drops; no reroute |
| `killed-rank` | All steps finished; the kill cost 0.28 s beyond its 1 s of downtime |
| `floor`, 12 steps | 1.18 of the floor, and 1.35 with exact sums. Earlier runs on a less quiet machine gave 1.26 to 1.56 |
| `congestion-hour` (8 ranks, at 40c6c15) | 3,709 s and 4.9 million queue drops; no reroute |

## Against `c566c78`, at dc1e9f2

Three alternating runs of shortened scenarios on an idle 32-core AMD EPYC, a slower machine. Twin's communication, ms.

| | `c566c78` | dc1e9f2 |
|---|--:|--:|
| `gray-link` | 310, 314, 324 | 247, 254, 268 |
| `floor` | 298, 306, 365 | 203, 215, 216 |
| `congestion` | 123, 124, 140 | 106, 108, 120 |

There, detection cost 0.7%, 1.4% and 4.5% of a whole step of `congestion`.
