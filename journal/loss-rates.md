# Measuring a loss before acting on it

## The problem

The first score told 0.5% from 1e-5, and so failed anything above 0.03% soon, and 0.02% sooner or later. With 0.02% on every access link, links left and
returned without end, and a step of `short-step` took 7 times as long; with no detection it took 1.18. The same score never failed a link whose samples
were larger than 65,536 frames. And its probes cost more than the faults: beside a tenant at 95%, a step took 2 to 6 times as long as with no detection.

## The rule

| Option | |
|---|---|
| Raise the old score's threshold | Not built. Above 0.033% its sum drifts upward, so any threshold is reached |
| Compare a link with its leaf's others | Not built. A server's links are on different leaves, and it is among those that it must choose |
| A CUSUM of 0.5% against 0.1%, alone | Between 0.2 and 0.3% it fails links one at a time. With 0.22% on all 32, five left for a second each |
| **That, and a long average which the hosts are told of** | Chosen |

The sum is `lost - frames / 402`, divided by the mean length of a run. Its threshold keeps the whole fabric to one false verdict an hour *with every link
full and losing 0.1%*: 9 for two links, 12 for 64 ranks, 18 for `corvane.toml`. Large frames have a sum of their own, for 6 more bytes in a report.

Once the average is eight standard errors below 0.5%, the link is *degraded*. The average becomes the CUSUM's reference, so it does not fail again,
and hosts are told the rate. They leave a failed link only if it loses three times as much as their server's best. They keep a degraded one, except under
go-back-N from 0.2%. That is measured: one link at 0.3%, in use, costs 1.06 under selective repeat and 1.22 under go-back-N, and its absence 1.05 to 1.10.

**The price.** A link known to lose 0.3% that goes to 0.5% is found by the average, in seconds. To find that in 200 ms would take 5% of the link in probes,
all the time. A link between about 0.35 and 0.5% is never known to be below, and stays out.

## Probes

| Who orders them | Budget |
|---|---|
| An open case | 402 small ones for each loss, which is under 0.7 for each other frame at any rate that is tolerated |
| A search for the next run | 12,288 small and 1,024 large, from a token bucket that fills in 2 s. While payload flows, only once a case holds three losses |
| The load test | Never on a link that has carried payload during its hold-down |
| Routine | No large ones, and small ones of one byte, while the switch sees other tenants on a host's link |

Each budget is a link's own, so none grows with the number of suspects. Large probes run at most a tick's batch ahead of the wire, where they ran 2 ms.

| Simulated step, ms | No detection | Before | Now |
|---|--:|--:|--:|
| `short-step`, 0.02% on all access links (20.2 without) | 23.85 | 142 | 23.87 |
| `short-step`, a tenant at 95% on one link | 336 | 426 | 341 |
| 8 ranks at 100 Mbit/s, a tenant at 95% in bursts of 500 ms, two seeds | 169, 74 | 374, 468 | 218, 69 |
| The same at 100% | 1,407 | missed its deadline | 1,631 |

These were taken before multipath scheduling. The last two rows are ruled by timeouts, and so are noisy.

Later, with the scheduler, each detector cost this much over no detection. Each figure is the mean communication time of 8 or 10 simulated seeds, and is good to about 0.7%.

| Four servers | No detection, ms | Switches | Hosts |
|---|--:|--:|--:|
| 4 NICs, 0.02% on all access links | 21.18 | +0.8% | +1.7% |
| 4 NICs, 0.1% on all | 26.23 | +1.2% | +1.7% |
| 8 NICs, 0.1% on all (good to 1.6%) | 29.74 | +1.1% | |
| 4 NICs, a tenant at 95% on one link | 24.76 | +0.2% | +0.4% |
| 2 NICs of 100 Mbit/s, a tenant at 95% in bursts of 500 ms | 27.36 | +1.6% | +0.6% |
| The same at 100% | 27.27 | +1.8% | **+13%** |

That last miss comes from three seeds of ten, in which a few steps take 100 to 170 ms. In the one that was traced, the scheduler had gone back to the full link, and waited that long before sending again by the other.
Two seeds had first suggested 10% for the third row, so ordered probes of one byte were tried. Over eight seeds they gained 1.8% there and lost 0.7% on the second row, which is noise, and were not kept.

## How fast

Virtual time, 200 seeds, half in each direction, until another host of the leaf has the verdict.

| Link | Fault | Timed from | Idle: median, 95%, late | Full |
|---|---|---|--:|--:|
| 400 Mbit/s | 0.5% | onset | 36, 70, 0 | 31, 43, 0 |
| 10 Mbit/s | 0.5% | onset | 38, 76, 0 | 46, 95, 0 |
| 400 Mbit/s | 0.09% that becomes 0.5% | onset | 40, 81, 0 | 35, 58, 0 |
| 400 Mbit/s, threshold 12 | 0.5% in runs of 10 | first loss | 39, 62, 2 | 43, 112, 3 |
| 400 Mbit/s, threshold 12 | 0.5% of large frames | first loss | 111, 183, 9 | 96, 191, 8 |
| 400 Mbit/s | 0.5%, and 1% late by 2 ms | onset | 196, 393, 94 | 142, 241, 31 |
| 400 Gbit/s, every frame carried | 0.5% in runs of 10 | onset | 28, 39, 0 | |
| 400 Gbit/s, every frame carried | 0.5% of large frames | onset | 27, 38, 0 | |

Large frames are at the limit: the verdict takes about 5,000 of them, and the link carries 9,400 in 200 ms. A fabric with a higher threshold than 12
at this speed will miss the 95%.

## False alarms

`false_alarms` feeds the score with all 16,384 directions of `corvane.toml`, full at 400 Gbit/s. It never lets the reference rise, so it overstates. The threshold is 18.

| Loss on every link | Fleet time | Frames lost | Cases that reached 4 | 8 | 12 | Highest |
|---|--:|--:|--:|--:|--:|--:|
| 1e-5 | 3 h | 2.2e10 | 0 | 0 | 0 | 3 |
| 1e-5 in runs of 50 | 1 h | 7.2e9 | 8 | 0 | 0 | 4 |
| 0.02% | 18 s | 7.2e8 | 1,272 | 0 | 0 | 6 |
| 0.05% | 7 s | 7.2e8 | 67,096 | 0 | 0 | 7 |
| 0.05% in runs of 10 | 36 s | 3.6e9 | 90,851 | 12 | 0 | 9 |
| 0.1% | 4 s | 7.2e8 | 1,472,780 | 2,333 | 4 | 12 |
| The bound for that | | | 1,730,000 | 2,760 | 4.4 | |
| 0.1% in runs of 10 | 18 s | 3.6e9 | 1,411,046 | 11,343 | 84 | 15 |

The bound is for independent loss. In runs of 10 the tail falls by 3.3 a step and not by 5, which at exactly 0.1% on the whole fleet would be some 15 verdicts an hour.

`healthy_hours` ran all 8,192 links, congested, for **3 hours** at 1e-5: 2.5e12 frames, 25 million lost on wires, 4.9 billion queue drops, and no link left. That takes 6 hours of a core.
It also ran for 7 s at 0.02%, where none left, and at 0.5%, where all did.

## Wrong guesses

- **That probes can wait for a short queue.** On a full link the search for a second run never left, and runs of 10 were late in 92 seeds of 200.
- **That small probes cost a step nothing.** They are 0.1% of the bytes, but a step waits for its slowest link, and among 64 some link is always
  searching. The first row above was 25.6 ms until searches yielded to payload and large probes were held close to the wire.
- **That one average is enough.** Small probes dilute a loss of large frames to 0.12%, which passed for mild and raised the large frames' reference too.
  Such a link was sometimes never found. The average now follows the class that is losing.
- **That a CUSUM forgets.** After heavy loss its sum takes 400 frames for each one lost to run down, and links returned seconds late. A stretch that should
  have held 20 gaps now ends everything.
- **That withholding the load test is enough.** A partition leaves a case open, which ordered 40,000 small probes as the link returned, and a step took 40 ms in place of 25.
  A link now returns with no case.
- **That reordering needs less margin now.** Probes keep late frames in the air, and with two losses doubted for each late one, 10% late by 5 ms failed
  17 healthy links in 120 runs. With three, and no verdict until the probes have stopped, none in 960. That is why loss on such a link is found late.
