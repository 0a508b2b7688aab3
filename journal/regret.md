# Regret, and a laboratory that hides less

## The problem

Graywire handled the one fault that it was tuned on. Under light loss everywhere it took links out again and again, and one late
or busy link set the job's pace. Each such case could be mended by a rule of its own, and the next would be missed in the same way.
So the target is a general one: under any conditions, Graywire should be about as fast as the better of two policies that need no
cleverness, which are to ignore the links and to unplug them. [scenarios.md](../docs/internals/scenarios.md#regret) defines the measure.

## The distribution

It was fixed before any change was tuned on it, and `the_distribution_is_fixed` pins the first 1,000 scenario files by a hash.
Seeds 0 to 99 are for tuning. A claim about the target should use 1,000 seeds that nobody has looked at, such as 1,000,000 onward.
A value that is listed twice is twice as likely, and a range is log-uniform unless it says otherwise.

| Fabric and job | |
|---|---|
| Servers; NICs | 2, 3, 4, 4, 4, 6, 8; and 2, 4, 4, 8, with at most 4 NICs beyond 4 servers |
| Wiring; groups; spines | Rail (75%) or packed; one group or two; 2, 2, 4 |
| Rate; delay | 100, 200, 400, 400 Mbit/s; 50, 200, 200, 500 us |
| Frames; queues | 1,024 (75%) or 4,096 bytes; 32, 64, 256, 256 frames |
| A step | 256 or 512 KiB for each NIC of a server, but at most 32 MiB on all ranks; `f32` or `i32`; one bucket (67%) or three uneven ones |
| Gap; jitter; deadline | 50, 100, 200 ms; 0, 0, 5 ms; 3 s |
| Transport; detection | Go-back-N or selective; switch or host |
| Conditions | One (60%), two (30%) or three, each drawn as below |

| Kind | In 16 | |
|---|--:|---|
| Loss | 6 | 1e-6 to 1, and exactly 1 in a tenth. Half are independent, 30% in runs of 2 to 10, 10% of large frames only, and 10% only under load |
| Delay | 2 | 0.2 to 100 ms |
| Stall | 2 | 2 to 200 ms, at an interval 2 to 20 times as long |
| Slow | 2 | 5% to 95% of the rate is left |
| Reorder | 1 | 0.1% to 30% of the frames, by 0.1 to 10 ms |
| Cross traffic | 2 | A uniform 10% to 95%, in bursts of 1 to 20 ms |
| Incast | 1 | 4, 8 or 16 senders of 16 frames, every 40 to 400 ms |

- **Where:** one access link (weight 7), two or three (3), a quarter of them (1), a server's (1), a rail's (1) or all (2). With two
  groups, also one uplink (3), all uplinks (1) or every link (1). Half act both ways, and a quarter each one way.
- **When:** from within 5 ms of gap 2 or step 2. 60% then stay, 30% come and go in phases of 50 ms to 1 s, and 10% end after 0.2 to 3 s.
- A loss on links that no server could do without is at most 2%, since beyond that all runs crawl alike.

## Choices that the definition left open

| Question | Chosen | Why |
|---|---|---|
| Mean or median of the settled steps? | The mean, with failed attempts | A median hides a storm that hits one step in three |
| Is a link that comes and goes unplugged only meanwhile? | For the whole run | The rival must need no foresight, and its time must not depend on Graywire's hold-down |
| Which loss picks the rival of a mixture? | The worst; and all the affected links are unplugged | It is the one that P3 would speak of |
| Neither run finishes | The regret is 1, and the summary counts such draws | Seed 81 has 94 ms of delay on every link and half of one link's frames lost. It first counted as infinite, for a job that the rival cannot do either |
| The unplugged rival without its re-plan, beside other tenants | `detour = "relay"` | See below |

The only earlier setting without a re-plan was `detour = "backup"`, which also sends all of a link's traffic by one other NIC. That rival would be
slower than the definition's, and would flatter the regret. Keeping the re-plan errs the other way in most draws. `relay`, which spreads
and does not re-plan, changed the 10 such draws of the first 100 as follows: the rival took 0.94 to 1.49 times as long, one regret fell
from 3.34 to 2.24, and one rose from 1.09 to 1.16.

## Before

[`regret-before.json`](../benchmarks/reports/regret-before.json) has seeds 0 to 99, simulated on the last build whose
scheduler knew only whether a link was in service or out. The median is 1.012, the 90th percentile 3.02, the 99th 13.5 and the worst 17.2.
26 draws are over 1.10, and 21 over 1.25.

| Draws | Loss | Delay | Stall | Slow | Reorder | Cross | Incast | Mixtures |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| How many | 29 | 7 | 5 | 6 | 5 | 7 | 3 | 38 |
| Over 1.10 | 3 | 1 | 2 | 1 | 0 | 3 | 2 | 14 |
| The worst | 2.5 | 5.2 | 1.3 | 1.7 | 1.1 | 17.2 | 1.4 | 13.5 |

The first scheduler that chose by delivery time made seed 0, in which one link stalls for 66 ms of every 235, worse: 1.45 where it had been 0.91, and
1.27 for 1.11 over 300 steps. The run with detection off slowed too, from 30.0 to 36.8 ms. Its test was ignored for a while, with its limit unchanged. It runs again, at 1.215 against 1.25.

A draw costs 4.1 core-seconds in a release build, for its four runs. Fewer than 32 steps would cost less, but a run would then be over before a
hold-down of a second or two had ended. Smaller steps would be bound by latency, and would hide what a link's rate is worth.

**Chance is not small beside the limit.** With the same 100 draws and other dice (`--set seed=999`), half the times moved by under 1%. But the
run with detection off moved by over 10% in 7 of 93 draws, and once by 71%: a few timeouts or stalls decide a mean of 16 steps. The unplugged run
never did, and the fault-free one did once. So a build that is exactly as good as its rivals may still show more than 1% of draws over 1.10, and
`--against` may name a few runs that are slower by chance. `--set job.steps=200` on those seeds tells chance from a defect. Report both figures.

## With the scheduler

Seeds 0 to 99, which the work was tuned on, now have 14 draws over 1.10 and 9 over 1.25, and the worst is 5.3. Seeds 1,000,000 to 1,000,999 had never been run:

| Median | Ninth decile | 99th centile | Worst | Over 1.10 | Over 1.25 |
|--:|--:|--:|--:|--:|--:|
| 1.009 | 1.26 | 2.6 | 9.5 | 196 | 105 |

**The target is missed by far:** it allows 10 over 1.10, and none over 1.25. No draw had a wrong answer or a false reroute. One more, seed 1000703, has no figure: all its links
reorder 29% of their frames under go-back-N. The four worst (1000186, 1000084, 1000056 and 1000582) all use the hosts' detector. Three of them have two NICs a server, and three
have several links that are 43 to 93 ms late. Those are the place to go on from.

## After a second design

[Four other schedulers](scheduler.md#a-second-design-and-three-smaller-ones) did no better. What helped was [keeping impaired links that pay](impaired-links.md), [cheaper probes](cheap-probes.md) and a better healthy plan.
Seeds 2,000 to 2,999 were used for tuning. Seeds 2,000,000 to 2,000,999 had never been run, and were simulated at `f5db821`:

| Median | Ninth decile | 99th centile | Worst | Over 1.10 | Over 1.25 |
|--:|--:|--:|--:|--:|--:|
| 1.008 | 1.19 | 1.9 | 3.8, and two jobs that did not finish | 173 | 72 |

**The target is still missed by far.** No draw had a wrong answer or a false reroute. The 173 divide as follows.

| Draws | What was quicker | Why |
|--:|---|---|
| 80 | Unplugging | A busy link may not cause a re-plan, and hosts alone cannot tell a late or stalling one from that. Several bad rails also hide each other |
| 49 | No detection, and links had been left | Often a link at 0.5% or more, which P3 must leave, beside a condition that rules the unplugged rival out. Or all links were bad, and were left in turn |
| 21 | Unplugging, which beat even the fault-free run | With two spines a healthy plan keeps two levels, and a re-plan takes one |
| 21 | No detection, and no link was left | Probes, mostly the hosts', or chance |
| 2 | | Neither |

Chance alone is above the target. With other dice and the same build, 35 of 640 runs with detection off took over 1.10 times as long. But 77 of 102 misses came again with other dice, so most are real.
In both jobs that did not finish, every link ran at 16% of its rate or less, and the rival's steps took 2.3 and 7 s against a deadline of 3. That is congestion collapse, and is not mended.
An emulated NIC keeps to its declared rate, so it overflows its own slowed link's queue, which marks nothing, and the loss passes for the wire's. Taking loss beside a long wait for congestion, and keeping the cut between steps,
took that job's drops down fourfold but its step only from 2.6 to 2.3 s. Over 65 draws it gained nothing and cost one of them a third, so it was not kept.

On seeds 0 to 99, against the build before the scheduler, runs with detection off take 0.73 times as long, unplugged ones 0.92 and fault-free ones 0.96. Three with detection off are slower, by 12 to 27%.

[Two defects](small-messages.md) were mended after this run. Two more changes did nothing for 103 draws with late, slow, stalling or busy links: sending a slow path's messages again as early as a backup's (1.003), and leaving
rails that take twice the second best's time out of the standard (1.001).

Seeds 4,000,000 to 4,000,999, also never run before, were simulated at `6a79d9f`, which has those mends, [priority for acknowledgements](priority.md) and [three more](impaired-links.md#three-more-cases-from-a-later-campaign):

| Median | Ninth decile | 99th centile | Worst | Over 1.10 | Over 1.25 |
|--:|--:|--:|--:|--:|--:|
| 1.006 | 1.17 | 1.64 | 8.3 | 149 | 67 |

All finished, with no wrong answer or false reroute. In each of the three worst, three links are 11 to 50 ms late and the hosts judge, so nothing is re-planned.

**In direct mode** (`--set fabric.switches=plain --set job.transport=selective`), seeds 2,000 to 2,199 had 46 over 1.10 and 17 over 1.25 at `f0026c1`, and the worst was 3.3. Hosts alone give no verdict on a slow or late link, so there is
no re-plan. And where a switch's queue holds only 32 frames, their probes doubled the drops and cost 10 to 30% with no fault at all.

**With real processes,** 151 draws were run on machines of 8 cores, most of them picked for having few ranks and slow links. None had a wrong answer or a false reroute. In 111 the processors were the limit.
[The other 40](../benchmarks/reports/regret-real.json) had a median of 1.013, 7 over 1.10, and a worst of 1.50. In 32 of them the simulator's regret was within 10%. That build predates the cheaper probes.

## What the emulator hid

- **Keepalives skipped a link's added delay.** A link that was a second late still showed a live wire, as a paused host's does, and was never
  left. They now wait in a line of their own. The first idea was to put them in the wire's line of delayed frames. But an uplink's faults
  act at its sender, so the frames behind a keepalive would have been delayed twice.
- **A stall** could have been written as a flapping delay, but that releases all it holds in one instant, and so overflows queues that a real
  link would not. `stall` releases at the link's rate.
- **Loss under load** follows a moving average over 32 frame times, so a short burst of probes does not provoke it.
- **A split** drops frames by their source and destination, inside the last switch. A fault is a small fixed-size value that
  a switch's process holds without a heap, so one side must be a range of ranks.

## What the judge missed

It counted only removals under P4. A scheduler that weighs links could then starve a healthy one, or re-plan around it, and never be counted.
It now counts both: [scenarios.md](../docs/internals/scenarios.md#what-counts-as-a-reroute) has the rules. The campaign of random faults showed three mistakes
in the first version. It read every communicator's plans, though each numbers its servers in its own way, and so blamed 9 seeds of 100.
It called a step large if it had 64 frames for each NIC, which at 1 Gbit/s and 200 bytes a frame is 0.1 ms, less than a round trip.
And it took a step's size from the counters alone, which also hold other communicators' calls: a step of 3 KB was blamed for leaving a link idle.

The counters cannot tell payload that a step needs from duplicates that refresh a path's estimate, so a link that gets only those passes for one in use.
An idle uplink is not counted, since hashing may leave one idle.
