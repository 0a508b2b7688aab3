# Runs of the emulated fabric at size

## All five promises in one run

[`scenarios/4096-ranks-promises.toml`](../scenarios/4096-ranks-promises.toml) tries all five promises in one run: NICs of 8 Mbit/s and 11.2 MB a rank, on 128 virtual machines of
8 cores, with nine of 4 cores for the spines and machine 0, and three for etcd. This is one run ([report](../benchmarks/reports/scale-4096-ranks-promises.json)), of `158e0ab`
with the changes from `789ba00` to `1c5fcf0`.

| | Aim | Measured |
|---|---|---|
| Elements checked | None wrong | 275 billion, none wrong |
| 32 onsets of 0.5% on idle links | 200 ms | 89 ms at the median, and 144 at worst |
| 32 on busy links | 200 ms | 154 at the median. **One took 206,** and the next 189 |
| A dead leaf | 200 ms | **201 ms** |
| One gray link | 1.05 | 1.017, against a slow twin |
| A leaf that drops 1% | 1.15 | 1.014, against a slow twin; left in 55 ms |
| A standing 1% of bad links, 77 in all | No storm | Each left once, within 170 ms. Steps cost 1.06, **1.20,** 1.11 and 1.11 |
| False reroutes | None | None in the run or its twin, with 27,850 queue drops and stalls of up to 0.7 s |
| The power of the machine that held rank 0 | The job goes on | One step failed on all 4,064 other ranks, with none fenced; 24.7 s lost |
| A switch's memory | 32,768 bytes | 32,768 |
| A fault-free step | 1.4 floors | **1.62,** which is 1.29 times what its busiest link needed |
| The machines kept up | Yes | **No.** One switch of 136 was behind in the twin, and other work took 8% of the ranks' time on the worst machine |

P1, P2 and P5 held. **P3 is "unsure"**: the machines did not keep up, and the twin was bound by processors. On machines that kept up, the 206 ms, the 201 ms
and the 1.20 would each have broken it. P4 is "unsure" too, as it is in any run under an hour. A first attempt at 12 Mbit/s [overloaded the spines' machines and failed](../benchmarks/reports/scale-4096-ranks-promises-12mbit-failed.txt).
[journal/promises-at-size.md](promises-at-size.md) has what was tried, and [journal/priority.md](priority.md) what has been mended since, but not run at this size.

## Earlier runs, at 4 Mbit/s

[`scenarios/4096-ranks.toml`](../scenarios/4096-ranks.toml): NICs of 4 Mbit/s, frames of 512 bytes, 4.4 MB a rank, exact sums, a
deadline of 20 s, and etcd. That is 1/100,000 of a 400 Gbit/s NIC, with no timer scaled. The machines were virtual, joined by tunnels, and
may differ in speed by a factor of two. Each column is one run, and the loss of a machine is another.

| Ranks | 64 | 512 | 4,096 |
|---|---|---|---|
| Machines | 13 | 69 | 69 |
| Commit of the code | `7a02e89` | `a6f1e2c` | `a6f1e2c` |
| Start-up | 0.15 s | 0.25 s | 1.2 s |
| Commit latency, median | 23 ms | 58 ms | 114 ms |
| Communication over the floor | 1.31 | 1.70 | 1.59 |
| Rerouted: 0.5% loss | 102 ms, 6,725 frames | 105 ms, 8,026 | 143 ms, 8,622 |
| 5% loss | 109 ms, 6,889 | 90 ms, 6,453 | 113 ms, 8,211 |
| Dead link | 87 ms, 1,106 | 87 ms, 1,372 | 123 ms, 1,717 |
| Faulty leaf | 70 ms, 1,157 | 71 ms, 1,220 | 84 ms, 1,552 |
| Communication after each; they add up | 1.03, 1.06, 1.09, 1.26 | 1.00, 1.02, 1.00, 1.06 | 1.01, 1.06, 1.05, 1.12 |
| Time lost to a machine that was off for 8 s | 10.0 s | 11.8 s | 13.2 s |
| Elements checked, none wrong | 1.0 billion | 8.2 billion | 65.9 billion |
| False reroutes | 0 | 0 | 0 |
| Frames that the machines lost | none | 2 | 0.011% |
| Payload frames that left late | 0 | 88 | 8,500 of 174 million |
| Longest stall | 0.03 s | 0.11 s | 0.51 s |
| The machines kept up | yes | no | no |

P1, P2 and P5 held in every run, and no healthy link was left, though no run lasted the hour that P4 needs. P3 held at 64 ranks, where the last fault leaves too few links for 15% (the bytes alone need 1.21).
At 512 and 4,096 its figures are within the limits, but **the judge says "unsure"**, as it does unless every switch of the run and its twin
kept up. Frames to reroute are both directions', probes and minimal probes included, and are interpolated between readings.

Two more runs at 4,096 ranks:

- [**Sixteen onsets of 0.5%**](../scenarios/4096-ranks-onsets.toml) were left in 109 to 228 ms, and 160 at the median. **Four took over 200 ms.**
  On a full link this slow, the wait for the first lost frame is a matter of luck. Telling every rank took 37 to 59 ms of it.
- [**A rank paused past the deadline**](../scenarios/4096-ranks-deadline.toml) failed the step on all 4,096, after 19.5 s of the 20, with that rank named and none
  fenced. A leaf that was then killed was noticed in 146 ms and **left by all in 401**, since its hosts' verdicts then went only from host to host.

## 512 ranks on one machine

    graywire run scenarios/512-ranks-gray.toml

It takes 40 s and about 18 cores, and needs the machine to itself. On 32 cores, at `f72d403`, no promise broke, but the twin took 1.68 times the floor, which makes its ratio no evidence.

| | 0.5% loss | 5% loss | Dead link | Faulty leaf |
|---|---|---|---|---|
| Rerouted | 92 ms | 69 ms | 83 ms | 57 ms |
| Communication after it | 0.98 | 1.00 | 1.02 | 1.06 |

That is one run. One at `825da3f` ended at 1.10, and one at `7824907` at 1.20 and so broke P3; the router has [changed](large-groups.md) since.

The reports are in `benchmarks/reports` of commit `1d0dd26`, without their per-link tables. For the earlier runs of 512 and 4,096 ranks across machines only the printed report was kept.
[journal/scaling-out.md](scaling-out.md) has the worse runs, and what each taught.
