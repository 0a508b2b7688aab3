# Why hosts were late for gray links at size

**Problem.** Among 4,096 ranks [16 gray links of 75 were left within 2 s](beside-gloo-at-size.md#2-gray-links-among-4096-ranks-missed). We guessed that [holding probes back](payload-pays-for-probes.md) had caused that. **The guess was wrong:** the release does worse on the same shape.

## The questions for separate machines

One machine does not show it. Sixteen servers on 16 cores left 18 of 18 within 313 ms, since its links add no delay. That run did find [a loop in the election](bugs/HD1-two-stalled-ranks-trade-duties-without-end.md).

1. What kept each late link from being tested, and does `7b8df9d9` do better? Sixteen machines of 4 cores, with every prober traced.
2. Does mending the causes leave the links there, and what does each change gain?
3. Does the final code hold among 1,032 ranks on machines of the large run's shape, with a sick switch too? How many cores does a server need for the 200 ms? Seventeen machines of 8 cores.

They took 25 core-hours in all. Each job was

    NICS=8 DIR/spread HOST,... INDEX SERVERS DIR --patience 40 '8:2000000:200:20:resync:storm@48'

in a release build without LTO. **Each row is one run, and each table is another set of machines.** Their links are tunnels, which one process of each machine carries. Times are until the median server had left the link.

## 1. The trace

[A patch](gray-links-at-size-trace.patch) has each prober write its counts, budget and tests every 150 ms.

| 61 servers of one core, 18 gray links | Left within 2 s | A step |
|---|--:|--:|
| `7b8df9d9` | 6 | 3.1 s |
| `b3ef519f` | 11 | 1.3 s |
| That with the election mended and thin paths probed, traced | 8 | 1.6 s |

The allowance was seldom the limit: over 94% of it was left three quarters of the time.

| What the trace showed | What was done |
|---|---|
| **Two thirds of all probes went to tests, and 6,500 of those passed.** A window forgot a train after 20 ms, which was the usual delay, so tests overflowed the tunnels. They lost whole trains and payload, and each such loss opened a test | Hosts are *behind* if all of a server's NICs meet a delay of over 4 ms that payload does not explain. A mere suspicion then gets only background probes. A control has one train on its way to each reflector, and a test that has lost probes three |
| The same | While hosts are behind, a train fills the window for as long as trains have lately queued |
| False alarms kept the budget half spent. A real test takes 5,000 probes of 26 µs, and stopped short. It then got 60 probes in 150 ms | A lost probe pays for 1,000 more, in a first test or a promising one |
| A delay of over 100 ms doubled the price every 10 ms, long before any effect could show. So it always reached 256, and no verdict may be given for the 4 s in which that fades | It doubles once in each delay |
| One train at that price overdrew the budget of 200 ms by 800, and at a share of 2% that is owed for 40 s. Three links got under 100 probes in their 2 s | The surcharge lapses with the price, and heartbeats cannot overdraw the budget |
| A slow test held 900 clean probes from before the onset, and sent 3,000 more to that reflector alone | A first loss in a test that is over 200 ms old starts it again |
| A reflector that had decided fell silent for 100 ms, and its ten losses were dropped | Its word stands for as long as any decision does |

## 2. Each change

These builds had [a switch for each](gray-links-at-size-switches.patch). They lacked the last changes: the window's wait applied to every queue, a refund had no floor, and a reflector's warning did not hurry a test.

| 61 servers of one core, 36 gray links | Within 2 s | Within 1 s | Within 200 ms | A step |
|---|--:|--:|--:|--:|
| `b3ef519f` | 14 | 11 | 1 | 0.82 s |
| **All seven** | **36** | **34** | 3 | 0.83 s |
| Without the rules for hosts that are behind | 33 | 28 | 3 | 0.93 s |
| Without the window's wait | 36 | 24 | 1 | 1.05 s |
| Without the refund | 34 | 33 | 0 | 0.87 s |
| Without the slower doubling | 35 | 33 | 1 | 0.73 s |
| Without the lapse | 36 | 30 | 2 | 0.80 s |
| Without the new start | 36 | 33 | 0 | 0.98 s |
| Without the silent reflector's word | 36 | 30 | 1 | 1.11 s |
| All, and payload explains only an eighth of the delay | 36 | 28 | 1 | 0.65 s |
| Detection off | | | | 0.20 s |
| 31 servers of two cores: `b3ef519f`; all seven | 25; 36 | 20; 35 | 1; 5 | 0.66; 0.49 s |

The changes overlap, so no one of them explains the gain, and one run cannot rank them. None was run alone. No verdict was false in any run.

## 3. The final code

| 17 machines of 8 cores, 36 gray links | Within 2 s | Within 1 s | Within 200 ms | A step | Cores busy; the machines' echoes |
|---|--:|--:|--:|--:|--:|
| 129 servers of one core, `b3ef519f` | 9 | 3 | 0 | 4.8 s | 61%; 27 ms |
| **The same, now,** traced | **28** | 18 | 0 | 2.9 s | 69%; 31 ms |
| Then a leaf of 16 | 16 | 14 | 1 | 4.0 s | 69%; 31 ms |
| 33 servers of four cores | 35 | 30 | 4 | 0.87 s | 38%; 11 ms |
| Then a leaf of 8 | 8 | 8 | 1 | 0.67 s | 43%; 11 ms |
| 17 servers of eight cores | 36 | 35 | 4 | 0.38 s | 30%; 7 ms |

No verdict was false. **The 200 ms are missed at every size, and more cores do not bring them.** With a whole machine for a server, its cores are 70% idle and its echoes still take 7 ms.
We infer that the tunnel is the limit: a train's echoes come 26 µs apart. The 200 ms need 6,400 probes and as many echoes a second on each of eight NICs, which at that spacing is 2.7 tunnels for one server.
Among the 129, a NIC's share was about 500 probes a second, so a first loss of 0.5% takes 400 ms on average. Six of the eight links that stayed had lost no probe by 1.8 s.

**Probes are most of the load on such machines,** and a step takes four times as long as with detection off. They slow down only once they have made a queue of 5 ms. That is not mended.

## What failed

- **The window's wait for every queue.** Behind 100 ms of the job's own frames, 11 simulated onsets of 36 were then late, where 4 may be. With it only while hosts are behind, 3 are.
- **A refund to the whole budget.** In the model, 5% then took 94 ms at the median and not 31. We infer that it kept tests of large probes going. It now reaches only the half that suspicions cannot use.
- **Tests in memory of the false alarms.** The model has no bottleneck that NICs share, and two attempts passed on the old code too.

## The promise for thin paths

Background probes are no longer held to 4% of the frames on a full path of under 1,600 frames a second, so P3 has no such exception. Tests and large probes keep [their allowance](payload-pays-for-probes.md).

| The model: a call fills the path; 24 onsets of 0.5% | Late, held; now | Probes and echoes a second |
|---|--:|--:|
| 100 Mbit/s, jumbo, queues of 256 frames | 8; 0 | 128; 9,900 |
| The same, queues of 6 | 11; 0 | 128; 10,900 |
| 50 Mbit/s, jumbo, queues of 8 | 15; 0 | 128; 9,200 |
| 20 Mbit/s, jumbo, queues of 256 | 21; 9 | 98; 3,700 |
| 15 Mbit/s, frames of 1,400 bytes, queues of 16 | 13; 5 | 132; 2,800 |

The last two rows are still late at times, by up to 215 ms. `7b8df9d9` was not run on them.

**The price** in the model is 2.6% of payload's frames at 100 Mbit/s, and 4.8% at 50 and at 20. A path that pays by the packet pays more: an earlier build that did not hold these probes sent [11.9 times the packets](payload-pays-for-probes.md) of detection off, where `3da5b65a` sent 3.15.
That rig was not run again.

## After a burst

With no spare core, a link was owed its 6,400 frames a second for two rounds after each burst of payload, however ample. The burst now covers those.
In the model, between bursts of 600 frames, probes and echoes fell from 2,800 a second to 400. No real step was timed.

## Large frames

Payload and large probes counted together only if the server's other links were known to carry payload cleanly, and their joint case could not ask for controls, without which no verdict is given.
Now it is enough that those links are not known to lose, as it was already for a case of payload's that probes bear out. Once payload has blamed a link, probes go to the reflectors that have lost none, in direct mode too.

| The model: 0.5% of large frames, in a busy job | Before | Now |
|---|--:|--:|
| Where queues mark: late | 13 of seeds 0 to 79 | 1 of seeds 100 to 159 |
| The same: the worst of the table's 7 seeds | 194 ms | 171 ms |
| Direct mode: the median; late | 51 ms; none of seeds 0 to 79 | 49 ms; 1 of seeds 100 to 139 |
| The same: the worst of the 7 | 112 ms | 85 ms |

The changes were chosen on the table's seeds. To aim the probes so from a case's second loss on made 3 of 40 late, against 1. So direct mode's gain on those did not show on fresh ones, and [the rig's 61 of 96](payload-pays-for-probes.md#figures) was not measured again. The late seed there took 1.8 s, and was not run on the old code: a train lost three of its eleven by chance, which [passes for a full queue](bugs/X6703-a-loss-both-ways-passes-for-a-full-queue.md).

## What is left

- **Loss in runs of 8** was not attempted. It still passes for an overflow.
- **The plugin's two flaws are not the hosts'.** Both share the ledger, which has [NC14](bugs/NC14-a-busy-machine-names-a-gray-link-late.md)'s fix. As for NC12, none of four modelled links that went on losing 0.5% returned in 120 s: one for each way, of all frames or of large ones.
