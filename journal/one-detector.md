# One detector for a machine

**Problem.** Within one job, each link already had a single prober, in the rank that owns its NIC. But every job had its own, so four idle jobs took 46% of a core for each NIC, and torchft's steps took 2.9 s
where they take 1.05 with no detector. Nobody watched the link of a paused rank. A job of two servers blamed its healthy end. And a restart forgot verdicts and drains.

## Where the detector lives

| Option | Outcome |
|---|---|
| A daemon, with sockets of its own | Not built. It needs its own keys, ports and peers on every machine. It would not know when calls are open, and the simulator would run other code than users do |
| A table in shared memory | Not built. Containers that share a network often share no file system, and a verdict must wake its readers anyway |
| **Every endpoint has a prober, and the ranks elect one for each link** | Kept. The prober is the same state machine, with one flag more. Ranks meet on abstract sockets, which are exactly as wide as a network namespace |

| How a pause is noticed | Cost with two ranks a machine |
|---|---|
| The rank on duty sends notices, to the first in line every 20 ms, to the second every 40, and so on | 0.8% of a core a NIC, by the profile. A stuck engine would also have kept its duty |
| **The engine keeps setting back a timer, on whose descriptor the others sleep** | One system call a round. Nobody wakes |

A prober that stands by begins no test. Our first plan let it test its own payload's losses. But a job of two servers would then have taken a healthy link from every job on the machine.
So losses go to the prober on duty. A job of two servers gives up the duty at its first doubt, which is at least 12 ms before it could give a verdict.

Four real hosts were each in two jobs of two servers, as on a mesh. One link died, or lost 1%. Only the faulty host blamed its link, in 12 runs of 12.
With one such job a host, the healthy end was blamed in all 4 runs, and in the two with a dead link it alone was. Nothing there can tell the ends apart.

By itself, the election took torchft's step on four cores from 2.9 s to 1.85, and plain HSDP's from 1.55 to 1.28.

## An idle link's rate

A datagram costs about 8 us here, with its receiver and the router between the namespaces. So 5% of a core is 6,200 frames a second each way, which lose one in 32 ms at 0.5%.
With 50 ms for the test, one onset in a hundred would then be late on a quiet machine, and more on any other. We chose about 8,000, and missed the 5%.

Rounds are stretched only as far as the measured cost of sending calls for, and the time that a test leaves of the 200 ms allows. A recent stall counts against that time.
To stretch them on a network that loses 0.1% everywhere made 11 of 40 onsets late in the model, so there they are not.

## Onsets on real processes

`benchmarks/direct-links/measure.py` times each onset until the last rank has left the link, and calls over 200 ms late. These are four namespaces of two NICs, on eight virtual cores of an AMD EPYC. No healthy link was left.

| The job | The loss | Late | Median | A NIC's share of a core |
|---|---|--:|--:|--:|
| Idle | 0.5% | **7 of 200** | 73 ms | 6.0% |
| Four idle jobs, of four ranks a machine | 0.5% | **4 of 147** | 72 | 7.6% |
| Idle, and the link's owner is paused at the onset | 0.5% | **9 of 200** | 88 | 6.1% |
| 0.8 MB every 50 ms | 0.5% | **5 of 200** | 65 | |
| 1 MiB, and 4 MiB, with no pause | 0.5% | 0 of 400 | 39 | |
| 4 KiB with no pause | 0.5% | **2 of 180** | 67 | |
| 1 MiB with no pause | 30% | 0 of 200 | 39 | |
| The same | 0.5% of large frames | 1 of 200 | 60 | |
| The same | All large frames | 0 of 200 | 42 | |
| 0.8 MB every 50 ms, which is too few frames | 0.5% of large frames | **38 of 200** | 133 | |

The bold rows miss the aim of 1 in 100. The virtual machine's host was busy, and in its worst run 1 idle onset in 8 was late.

That table is from one run of 200 onsets a row, before the last two changes: that stalls count against the idle rate, and that one stall does not pass for a crowded machine.
Its row for 4 KiB is from after them. Before, that row had 7 of 200 late, by up to 594 ms, and after, 2 of 180, by up to 207.

No quiet machine was to be had. So each run here gives how long its virtual cores waited for the host's, against how long they ran. Rows of the last two runs ran side by side.

| Build | Waited for each second run | Idle: late, and share of a core | Four idle jobs | Steps of 0.8 MB |
|---|--:|---|---|---|
| Before all this | 0.2 s | 0 of 66; 10.2% | 0 of 42; 45.7% | 0 of 65 |
| Stretched rounds, an early form | 0.9 | 3 of 54; 14.2% | 0 of 32; 16.6% | 1 of 54 |
| The table's | 0.6 | 7 of 200; 6.0% | 4 of 147; 7.6% | 5 of 200 |
| The last | 1.0 | 2 of 171; 8.7% | | 4 of 166 |
| The last, with rounds never stretched | 1.0 | 6 of 170; 12.1% | | |
| The last, beside the tenants below | 1.1 | 18 of 149; 15.4% | | |
| The same, never stretched | 1.1 | 17 of 149; 16.5% | | |

So the lower rate made no difference that showed, and the host's load made a large one. In most late onsets that were traced, the first loss came within 80 ms, and the test then took 130 to 280 ms in place of 40.
Whether 99 in 100 holds for an idle link on a quiet machine is not shown. In the model, 400 of 400 were in time.

Beside a tenant that overfilled one queue of 32 to 280 packets, at 40 to 200 Mbit/s, four real jobs of 105 s met 1.9 million drops and left no link. That is 7 minutes.

At `973f5d79` one job then ran for the hour, **met 9,847,911 queue drops, and left no healthy link.** It had four servers of two NICs, all on one busy core, and a tenant overfilled one queue:
`measure.py --load slow-steps --nics 2 --congest 40mbit --queue 64 --tenant 42 --seconds 3600`. That program does not check that the ranks are still stepping at the end.

## 4,096 links

In `scenarios/direct/4096-links.toml`, the 32 links of a leaf that drops 1% were left within 64 ms, once each, and none came back. No other was left, in 62,714 queue drops. Steps then cost 1.235 times, which is over the 15%.
The run is only 2.6 s long, which is little more than two of the first hold-down. An hour of it would take over 100 hours of a core, so one false reroute an hour is not shown.

At `973f5d79`, with `job.steps=20`, it ran for 8.6 s. The leaf's 32 links were left within 64 ms, in 32 removals, and no other was left in 237,230 queue drops. The median step then cost 1.045 times, and the worst 1.83.

## Each change by itself

| Change | Without | With |
|---|---|---|
| A run of three probes may be one lost datagram ([Z2901](bugs/Z2901-three-probes-lost-with-one-datagram.md)) | 7 of 300 late on busy cores (model) | 0 of 300 |
| A loss of up to two thirds is a wire's if its runs are as many as chance gives | 5 of 54 late at 30% (real) | 0 of 64, and then 0 of 200 |
| The first loss of large payload opens a test of that size, if such probes are cheap, and small tests do not follow each other meanwhile | 7 of 57 late at 0.5% of large frames (real) | 1 of 52, and then 1 of 200 |
| A train of large probes loses one event at most | 9 of 60 runs beside queues of three or four packets left a healthy link (model) | 8 of 60 |
| A test of large probes is strict once a queue has overflowed | Those 8 | None of them, and 1 of 60 new runs |
| A control tells its delay at once, and the test is then decided again | A cut of one of two servers leaked in 3 of 12 seeds | 1 of 12, which may be chance |
| An agent's boost has a full-size probe for up to every third frame of traffic | 79 and 58 of 200 late, at 1 and 3 Gbit/s of traffic (model) | 8 and 0 |

The two real rows compare whole builds, so they include the other changes.

**The three changes to large probes have a price.** On simulated links of 100 Mbit/s that lose 5% of their large frames, 7 of 30 onsets are late, and 2 with all three changes off. Without the early test alone it is 3, without the strict one 5, and without the single event 6.
Such a loss now and then passes for a full queue, and the ballast that follows is dear on a slow wire. The early test should not run there at all, but a large probe counts as cheap until one has been timed.
To time one as the job starts is the next thing to try. We kept the changes for what they gain on fast links, and for the healthy links that they spare.

## Slow hosts

Four simulated servers of eight ranks, whose kernels take 300 us over a packet. With no detector a step takes 28.5 ms. Each row is on top of the last.

| Change | A step | The first step, with a deadline of 3 s |
|---|--:|---|
| None | 1,088 ms | Fails |
| A delay is payload's only if enough frames have moved, and NICs can tell of more than 255 ms | 37 | Fails |
| Rounds go once in twice the delay | 28 | Fails |
| So do a silence's | 29 | Passes, barely |
| While answers are slow, a silence asks one reflector a round | 29 | Passes, also at 350 us. It fails at 400 |

We had guessed that idle trains filled the kernel. The trace showed mostly alarms.

## What failed

- **Trains of three times as many large probes on fast wires.** No gain showed. Where frames wait for a core before they are dated, a slow wire passes for a fast one, and one onset in the model then took 563 ms.
- **An agent that turns to full-size probes alone,** once a boosted round has lost traffic and under two probes. It did as well on large frames, but a loss of all frames was then late at light loads, by up to 387 ms.
- **Slowing a silence by the hosts' last known delay.** A dead link can never correct that figure. A prompt answer by another link now does.
