# One budget for a server's probes

**Problem.** Each NIC priced its probes alone, and each loss drew more. Eight NICs behind one tunnel so made a step [2.5 times as long](last-runs-at-size.md), and 4,096 ranks made none ([HD3](bugs/HD3-probes-slow-a-network-that-pays-by-the-packet.md), [Z2701](bugs/Z2701-the-detector-keeps-a-shared-bottleneck-full.md)).

## The design

**Measure together** (`probe/src/gauge.rs`). Rounds fall on multiples of one interval, so all NICs send a train at once, and a bottleneck that they share makes each wait for the others.
The time to a train's last echo, for each probe, is thus a NIC's part of the whole. That takes no message, and covers other servers that have the same clock. The server takes the median of its NICs.

**One bucket** (`budget.rs`) holds 200 ms of the bottleneck's time. Each NIC keeps a copy and tells the others what its tests spend, so one suspect link can have all of it. Time fills it, and no loss or delay does.

**A path is scarce** if a probe costs over 65 µs when all send. While payload moves there, only payload fills the bucket, with 4 probes for 100 frames. Payload crosses whatever other servers share, so that holds whatever their clocks, and when rates change.
Background probes are then heartbeats, and now and then a train that measures again.

## Why the 200 ms cannot be had there

A link that loses 0.5% loses none of 920 frames once in 100 times, so no detector is in time with fewer. That is 4,600 frames a second each way. Half can be echoes of others' probes, so a NIC must send 2,300 probes a second, and at 65 µs they take 15% of the path.
For eight NICs that is 37,000 packets a second, and so a path of 245,000. A verdict that is seldom false takes 2.5 times as many frames.

| Simulated, 4 servers of 8 NICs; packets a second | 30,000 | 10,000 | 3,000 |
|---|--:|--:|--:|
| A step over detection off: before | 1.16 | 1.09 | No step |
| The same: with the budget, before heartbeats were spaced further | 1.02 | 1.01 | 1.01 |
| Probes' share of the tunnel: before; with it | 55%; 3% | 52%; 3% | ; 5% |
| A dead link, ms: idle; busy | 134; 171 to 242 | 115; 210 to 248 | 192; not run |
| 5%, idle, s | 0.3 | 4 to 10 | 21 to 30 |
| 0.5%, idle, s | 2 to 5 | 15 to 101 | 92 to 256 |
| 0.5%, busy, s | 1.0 to 1.4 | Not recorded | Not run |

Those times are of two or three seeds each, and from before the last change, which made measuring trains four times as rare and heartbeats half as frequent. An idle link's first loss takes that much longer now. The figure at 3,000 needs the transport's window for its own packets too.

On one shared machine, whose timings only guide, four real servers took 1,186, 351 and 178 ms a step at 3,000, 10,000 and 30,000 packets a second, against 1,190, 342 and 131 with detection off. Before, the ratios were 1.2, 2.1 and 2.9.
At 30,000, further runs gave 140, 151, 188 and 143 against 162 and 142, which is too noisy to show 1.10. A trace had lone losses of payload opening tests, which steady payload now no longer does.
One run of `6a099edc` then took 1,180, 337 and 133 ms against 1,209, 332 and 129. At 30,000 it found 0.5% in 257 to 1,375 ms. At 400,000 a second, which is not scarce, it found four onsets in 36 to 129 ms, and took 54 ms a step against 41. `c39960d5`, in a release build, took 29 to 75 and 43.

On 9 machines with 65 servers, `c622fd30` ended every step, but took 0.5 to 0.7 s against 0.29 with detection off, and left 1 gray link of 24 within 2 s. Its probes were 23% of the packets, nearly all heartbeats. That led to the last change, which was not run there.

## What failed

| Tried | What happened |
|---|---|
| A first train with no earlier probe, less the least round trip | That round trip held the same queue, so eight NICs seemed to share nothing. Probes took 35% of the tunnel |
| Measuring in each NIC's own first pause | A train that went alone found the path free. Probes took 28% |
| Believing the delay beside payload | A thin wire's own queue made it scarce, and most of 36 onsets at 40 Mbit/s were late. Half of such a train is now padded: a wire takes longer over those, and is taken to be one link's |
| Full tests before any measurement | First trains overflowed a queue of 1,000 packets, tests kept it full, and a healthy link was called silent |
| No memory of a jam | Of two links that lost half, one was called silent. All links losing 40% now bars verdicts for 0.5 s, and makes the path scarce |
| No slower rounds for a common delay | A host that takes a whole train as one packet of 300 µs shows no spacing, and starved. Rounds still go only once in twice that delay |
| No allowance for large probes | They took 1.7 times thin payload's bytes, and two tests of small MTUs were late. It stays, inside the budget |
| [No rule against tests whose trains are discarded](one-budget-no-doubt.patch) | A gray link beside short queues was late. It stays, but not for a test that has lost a probe |
| A quantile of seven for a large probe's cost | It rose too easily, so full queues passed for empty: 4 false verdicts in 100 runs with tiny queues, against none |
| 1,400 probes from each control on a scarce path | They used up the budget, and the test forgot its losses. The controls now share 1,400 |

A budget that only payload fills was not built, since it leaves idle links and thin wires unwatched.

## What else changed

- Without the ration of tests, a gray link beside short queues took 111 to 165 ms in 12 seeds, where it had taken 130 to 356.
- A heavy loss waits 50 ms if the other NICs lose anything. When all links began to lose 5 to 30%, one was left in 9 of 320 simulated jobs without that, and in none with it.
- A test in a prober's first 100 ms is strict. With 0.1% lost everywhere from the start, 4 of 400 jobs left a link before, 8 with the budget, and 1 with this.

## What is left

- **The crate is not smaller:** its source has about 300 lines more than the 6,365 before, and 150 constants for 153. The backoff, its price, the ration, the refund, the allowance for small probes and the rules for hosts that are behind are gone, but the gauge is as long. The rules for spare cores stay, since they limit a processor's time and not a path's.
- The transport's checks and repeats have a window of their own, and are not charged to this bucket.
- Servers whose clocks differ do not measure together. While idle, each then takes its 3% or less of the whole tunnel.
- A job that never pauses keeps its first guess of who shares its path, and follows only changes in a probe's own cost.
