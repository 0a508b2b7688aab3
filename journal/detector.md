# The detector

The switch's rule for loss, and its probes, have since changed: see [loss-rates.md](loss-rates.md).

## The problem

A link that loses 0.5% of its frames must be out of service within 200 ms, busy or idle. A link that loses 1e-5, behind
queues that drop any amount, must stay in. The judge has 176 bytes a port.

Three facts shaped the rest.

- **Evidence comes in frames.** At 0.5%, a first loss takes 200 frames on average and 2,000 once in 20,000 times. To see it within
  160 ms, a link must carry 12,500 frames a second, and an idle or slow one does not.
- **There are very many chances to be wrong.** The 16,384 link directions of `scenarios/corvane.toml`, full and healthy, lose 7e9 frames
  an hour.
- **The judge and the judged are processes.** They are descheduled for tens of milliseconds, and paused for seconds.

## What was built

Both ends count frames, after the egress queue and before the ingress one, and exchange the counts in band. Their difference is
the wire's loss alone. A loss opens a *case* with an allowance of 3,072 frames for each frame lost; frames sent use the allowance up; a
case that collects enough *separate* losses convicts. An open case orders probes to spend its allowance at once, so the verdict
takes milliseconds at almost any rate. `crates/detect` teaches the details, and [docs/wire-link.md](../docs/internals/wire-link.md) has the formats.

### The rule

| Option | Result |
|---|---|
| A threshold on the share of frames dropped | It cannot tell a queue from a wire. Kept as `Detection::Naive`; the test `congestion_fools_the_naive_detector` shows it blaming a healthy link |
| A CUSUM on frames lost, alarming on its height | Where we started, and not built. The planning model had it late 18% of the time on 0.5% in runs of 10, and raising 40 false alarms an hour on 64 links at 1e-5 in runs of 5: one run is enough to reach the height |
| Count separate losses only | Not built. A run of 50 would earn no more time than one loss, and the case would close before the next run |
| **Frames lost keep the case open; separate losses convict** | Chosen. It needs no second phase for confirmation, since the probes that a case orders are the confirmation |

A case is the busy period of a queue, so the chance that one reaches `n` losses has a closed form. The switch picks the least `n` that
keeps the whole fabric under 0.001 false alarms an hour with every link full: 12 for `corvane.toml`.

`cargo run --release -p graywire-detect --example false_alarms -- 3 RUN` feeds the shipped score with three hours of all 16,384
directions, each full at 400 Gbit/s and losing 1e-5 (2.16e10 frames lost). It samples the counts and moves no frames. Congestion is
absent because it cannot reach the counts, which the test `the_counted_loss_is_the_wires_loss_exactly` checks.

| Separate losses | Bound | Cases, independent loss | In runs of 5 | In runs of 50 |
|--:|--:|--:|--:|--:|
| 2 | 7.4e8 | 620,594,143 | 123,712,465 | 4,560,041 |
| 4 | 1.9e6 | 1,452,463 | 454,962 | 1,494 |
| 6 | 7,730 | 5,126 | 2,711 | 0 |
| 8 | 37 | 16 | 24 | 0 |
| 9 | 2.6 | 1 | 2 | 0 |
| 10 | 0.19 | 0 | 0 | 0 |
| **12: a false alarm** | **0.001** | **0** | **0** | **0** |

The bound is for independent loss. With runs of 5 the tail falls a little more slowly, and crosses it at about 9.

That runs the score alone. `cargo run --release -p graywire-switch --example healthy_hours -- 3` runs the rest: all 128 shipped leaves
and the far ends of their 8,192 links, with signed reports, the probes that cases order, the tests for silence and slowness, and every
queue overflowing once in each step. Three simulated hours, shared among eight machines, carried 2.3 million million frames, of which
the wires lost 23.4 million and full queues dropped 4.9 billion. **No link left service;** the bound for that many losses is 1.1e-6. At a loss of 0.5% it removes all 8,192 links.
A repeat at `a3b7ce9` (`sim-healthy-hours.txt`) left none either.

A quarter of an hour of all 8,192 links at `dc44c44` lost 2.1 million frames on wires and 412 million in queues, and left none. Nor did another with the later changes for [R2](bugs/R2-short-outages.md), [X7](bugs/X7-a-healthy-link-is-left-beside-a-pause.md) and
[X5102](bugs/X5102-a-restart-on-a-link-that-reorders.md), but for X7's last. With those, no case of `false_alarms 0.3` passed 3 for single losses or runs of 5, or 4 for runs of 50, of the threshold's 18. That run also had an attempt that is [not kept](bugs/X2701-sudden-reordering-passes-for-loss.md).
The detector of `b907c3c` ran for three minutes, and left none in 422,000 losses; a full switch's high-water mark is 31,616 bytes.

At `1ed237b6`, `healthy_hours 1` ran for 96 of the 128 leaves. In that hour their 6,144 links lost 6.3 million frames on wires and 1.2 billion in queues, and none was left.
In `false_alarms 1 1`, with 7.2e9 single losses, no case passed 3 of the threshold's 18. The other leaves, losses in runs and the full three hours were not run again.

### How fast

`cargo run --release -p graywire-link --example detection_times -- 500`: virtual time, 1 KB frames, 1 ms of delay, half the seeds in each
direction, from onset until another host of the leaf has the verdict. Telling every rank of a sick link added 4 to 7 ms in whole simulated jobs.

| Mbit/s | Fault | Link | Median ms | 99% | Worst | Over 200 ms |
|--:|---|---|--:|--:|--:|--:|
| 400 | 0.5% | idle | 37 | 80 | 120 | 0 of 500 |
| 400 | 0.5% | full | 28 | 42 | 48 | 0 of 500 |
| 100 | 0.5% | idle | 37 | 80 | 120 | 0 of 500 |
| 100 | 0.5% | full | 38 | 83 | 128 | 0 of 500 |
| 25 | 0.5% | idle | 37 | 80 | 120 | 0 of 500 |
| 25 | 0.5% | 60% full | 37 | 79 | 120 | 0 of 500 |
| 25 | 0.5% | full | 35 | 79 | 120 | 0 of 500 |
| 10 | 0.5% | idle | 37 | 80 | 120 | 0 of 500 |
| 10 | 0.5% | 60% full | 39 | 87 | 120 | 0 of 500 |
| 10 | 0.5% | full | 44 | 103 | 152 | 0 of 500 |
| 5 | 0.5% | idle | 40 | 89 | 130 | 0 of 500 |
| 5 | 0.5% | 60% full | 46 | 101 | 156 | 0 of 500 |
| 5 | 0.5% | full | 68 | 175 | 296 | 3 of 500 |
| 2 | 0.5% | idle | 80 | 143 | 184 | 0 of 500 |
| 2 | 0.5% | 60% full | 85 | 160 | 187 | 0 of 500 |
| 2 | 0.5% | full | 146 | 435 | 728 | 144 of 500 |
| 5 | 5% | idle | 28 | 39 | 41 | 0 of 500 |
| 5 | 5% | 60% full | 31 | 46 | 54 | 0 of 500 |
| 5 | 5% | full | 43 | 63 | 70 | 0 of 500 |
| 400 | 0.05% | idle | 235 | 1094 | 1964 | 292 of 500 |
| 400 | 0.05% | full | 121 | 643 | 1308 | 128 of 500 |
| 400 | 0.1% | idle | 85 | 432 | 765 | 70 of 500 |
| 400 | 0.1% | full | 48 | 155 | 221 | 1 of 500 |
| 400 | 5% | idle | 28 | 37 | 40 | 0 of 500 |
| 400 | 5% | full | 25 | 29 | 30 | 0 of 500 |
| 400 | 100% | idle | 62 | 80 | 80 | 0 of 500 |
| 400 | 100% | full | 61 | 65 | 65 | 0 of 500 |
| 400 | 0.5% in runs of 2 | idle | 47 | 157 | 234 | 3 of 500 |
| 400 | 0.5% in runs of 2 | full | 32 | 67 | 82 | 0 of 500 |
| 400 | 0.5% in runs of 5 | idle | 76 | 375 | 765 | 60 of 500 |
| 400 | 0.5% in runs of 5 | full | 43 | 138 | 221 | 1 of 500 |
| 400 | 0.5% in runs of 10 | idle | 142 | 687 | 845 | 165 of 500 |
| 400 | 0.5% in runs of 10 | full | 77 | 336 | 458 | 64 of 500 |
| 400 | 0.5% in runs of 50 | idle | 688 | over 3000 | over 3000 | 457 of 500 |
| 400 | 0.5% in runs of 50 | full | 581 | 2557 | over 3000 | 384 of 500 |
| 400 | 0.5% of large frames | idle | 121 | 325 | 512 | 79 of 500 |
| 400 | 0.5% of large frames | full | 56 | 96 | 107 | 0 of 500 |
| 400 | 2% of large frames | idle | 81 | 151 | 246 | 2 of 500 |
| 400 | 2% of large frames | full | 34 | 48 | 50 | 0 of 500 |
| 400 | half the rate | idle | 41 | 103 | 103 | 0 of 500 |
| 400 | half the rate | full | 66 | 106 | 106 | 0 of 500 |

So the promise holds for independent loss at 10 Mbit/s and up, and down to 2 Mbit/s on a link that is not full. **It does not always hold:**

- on a link of 5 Mbit/s or less that is completely full. Probes are held to 2% of a busy link, and there that is too few;
- when 0.5% comes in runs. Runs of 2 are nearly always in time; runs of 5 nearly always on a busy link; runs of 10 at the median only. Rarer events
  need proportionally more routine probes;
- when an idle link loses 0.5% of its large frames only. Once traffic comes, it is found in time.

All of these are found, only later. Between 1e-5 and 0.05% nothing is promised either way.

### Pips

With probes of 12 bytes, a full link of 25, 10 and 5 Mbit/s was late in 2, 81 and 265 of 500 trials, with medians of 60, 109 and 211 ms.
What a slow link lacks is frames, and its 2% buys twelve times as many of one byte. Those are *pips*, used only where the usual probes
do not fit, so faster links are as they were. The table above is with them.

| Option | |
|---|---|
| More probes of 12 bytes | Over 10% of a link of 10 Mbit/s, all the time. Not built |
| Trains, as the simulator sends | As cheap, but it is the emulator that thins a train, so it would prove nothing about a wire |
| **Pips** | Each is carried, counted and lost by itself |

No Ethernet has a frame of one byte. But no Ethernet is this slow either: a scaled-down link has lost frames a second along with its
bytes, and pips give some back. They say nothing of a fault that grows with a frame's length, which full-size probes are still for. Since
those take so long here, a case keeps 512 frames of its allowance for them and not 1,536, and one order of pips is then usually enough to convict.

Testing them showed that a keepalive could land beside a real frame and pass for one of a pair, which hid a slow idle link. That is mended. Still
open, with pips or without: a link of 50 Mbit/s or less that is halved on the way *down* is not found while idle, and takes 0.2 to 1.5 s when full.

### What it costs

On a full link, reports and probes take under 2% of the bytes from 5 Mbit/s to 4 Gbit/s (a test holds this). On an idle fabric of 64
ranks and 10 switches as real processes, 18.6 s cost 33.5 CPU seconds with detection and 6.6 without: 1.45 cores in all (load average
about 120 on 32 cores). The profile is flat, with the kernel's wake-ups on top. That cost is why routine probing is no heavier.

Every tick used to carry at least one full-size probe, even where one frame takes most of a tick or more, and there the probes filled the link. They now
skip ticks to stay within a quarter of it, which changes nothing for frames of 1 KB or less. A simulated step on 8 ranks, in ms:

| Frames, at | No detection | Before | Now |
|---|--:|--:|--:|
| 32,768 bytes, 10 Mbit/s | 712 | 4,112 | 847 |
| 9,000 bytes, 10 Mbit/s | 566 | 847 | 583 |
| 4,096 bytes, 5 Mbit/s | 1,080 | 1,239 | 1,109 |

For large simulations, a batch of probes travels as one *train* that the wire thins frame by frame: 3 frames a tick in place of about 100.

## Silence

A dead link and a stalled process both go quiet, and each needed its own answer.

| Who may be stalled | Answer |
|---|---|
| The host | Its port sends keepalives, as hardware would. The way up is dead only if those stop too |
| The host, for the way down | That is dead only if *fresh* reports keep saying that nothing came. A stalled host sends none |
| The judge | Silence is counted in ticks that it ran. A chassis that replays missed time says so, and the silence is forgiven |
| The leaf, as its hosts see it | Nothing can answer this. They wait 140 ms, the most that the deadline allows |

The last is the weak point. With real processes on 32 cores at load averages of 50 to 200, the 16 scenarios of `scenarios/faults/` (32 ranks)
found every link and switch fault within 155 ms and made no false reroute. But at a load of 370, a run of 192 ranks made 105, whole leaves at a time. So a
silence that ends just in time now lengthens the lease, to three times that silence and at most 1 s, fading over seconds. It does not cure a
machine so overloaded: of five later runs of 64 ranks at loads of 120 to 330, three still lost whole leaves, in the run or its twin. A leaf
that is starved for half a second *is* a paused leaf.

## Slow links

Delay and throughput both move under congestion, so neither is used. Each direction is tested for something that a link at full speed cannot do:
keep frames queued after the time that sending them would take, or never once deliver two frames back to back.

The first of those broke P4, which was found by reading it and by no run. Each queued frame adds its time at four fifths of the rate to a
deadline, kept in 32 bits of nanoseconds. On a healthy link whose queue never empties, the deadline gains a quarter of a second each second, and
after 8.6 s it wrapped into the past. A simulated incast that kept a queue of 1,024 frames from emptying made 3 false reroutes in 40 s. A single volley
into a queue that takes over 2 s to drain (5 Mbit/s, 2,048 frames) made one. And until it wrapped, the credit hid a link that had really become slow.
The three healthy hours above missed all this, because their queues empty in every step.

| Option | |
|---|---|
| 64 bits | Stops the wrap, but not the credit, and costs every port 4 bytes. Not built |
| Hold the deadline to 2 s ahead | Still wrong for a queue that takes longer. Not built |
| **Hold it to the time of a full queue, in a unit long enough for that** | Chosen: 16 bytes for the switch. Both runs now have no reroute, and a link that is halved after 6 s of saturation is left within 200 ms |

A lost carrier brings the next tick forward, and silence is counted in ticks. So a carrier that flickered every 0.2 ms made the whole
leaf's time run fast, and five healthy links were left. Only a link that is still in service now has that effect.

## Returning

Holds are 1, 4, 12, 60 and 255 s, and any further conviction starts the hold again. The end of a hold, 0.2 to 2 s by the rate, is a load test with full-size frames, so a link
that fails only under load, or only for large frames, or that is slow, convicts itself without being given traffic. A link that fails only when it truly serves
is tried four times in its first minute.

## Wrong guesses

- **That a count of frames is enough to tell late from lost.** A burst of probes on a link that reorders 1% by 5 ms looks like many separate
  losses, and convicted it before the frames turned up. A verdict now waits for a report sent a tick later, which costs every verdict about 20 ms. Then a
  *report* that was itself overtaken looked like dozens of frames too many and then as many lost; and then, when the reordering stopped, the margin that it had
  earned faded while its phantom losses stayed. Each has a few lines in `score.rs`. Frames more than about 8 ms late can still be taken for lost.
- **That a run should earn less for each frame than a lone loss** (1,024 against 3,072). A short run then let the case close before the next. With one
  allowance for all, runs of 10 on a full link were late in 22 of 200 trials, down from 31, and the rule is simpler.
- **That long runs would raise false alarms.** The first sampled run showed 407 in 18 minutes for runs of 50, because a run that straddled a report counted twice. The
  sampler was wrong: a report is a frame, and a run that straddles it takes it. The worry stands for a fault that drops runs of large frames only, and for the crossbar.
- **That both ends of an uplink always agree**, since they see the same counts. A restarted spine has forgotten, and used links that leaves still held out. Leaves
  now tell it.
- **That a link is either idle or busy.** Capping probes at 2% whenever there was traffic starved slow links that were far from full. They now also take half
  of what the last tick left unused.

## Routing

A frame's spine is its destination's port on its leaf, modulo the spines. That balances exactly when peers in the same place of different groups
exchange, where a hash of the flow would collide. Spraying would balance any pattern, but go-back-N takes reordering for loss. Neither rival was built. Only the flows
of a sick spine are hashed, over the others.
