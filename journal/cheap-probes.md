# Probes that a small machine can afford

This follows [probe-budget.md](probe-budget.md), whose detector had been tuned in a model and in namespaces. Unless they say otherwise, the figures are from
`benchmarks/direct-links/machines.py` on eight virtual machines of one core, each with two ranks and two VXLAN devices, over a tunnel that runs on the same core.
Round trips are 1 to 3 ms, processors differ by up to a factor of two, and single runs by a fifth.

[payload-as-evidence.md](payload-as-evidence.md) has later figures.

## The problem

| With the hosts' detector | Mean call, ms | With detection off |
|---|--:|--:|
| No fault, 4 KiB | 21 | 6.3 |
| No fault, 256 KiB every 20 ms | 84 | 15.5 |
| The same, with 0.1% lost everywhere | 262 | 25 |

One onset of 0.5% in 22 was left within 200 ms. A trace of every train showed a loop. Each NIC tests its link when a job starts. Those tests filled every core, so their trains came back
over 4 ms late, so they were discarded, so the tests did not end. The budget counted 12 us a probe, and the machines managed one in about 100.

## What the evidence costs

To tell 0.5% from 0.1% takes 2,300 frames at the median and 5,200 in one case of twenty. A first loss within 100 ms, 98 times in 100, takes 8,000 frames a second before that.

| Source | What it gives | Outcome |
|---|---|---|
| The transport's own losses, pooled by NIC | About 2,000 frames a second at 256 KiB every 20 ms, and fewer with jumbo frames | A tenth of a test in the time allowed. It stays a trigger |
| A probe in a message of its own | 16 to 21 us to send, and a wake-up and an echo for each | What was there |
| **A train in one send, by segmentation offload, and its echoes held until it is in** | 3 us to send, and about 11 at the bottleneck | Kept |

The first detector had rejected trains because a veth loses one whole. That can be seen: its echoes then arrive as one message too. A NIC that sees that goes back to a message for each probe.
So does one whose driver merges what it receives, which costs more than it need, and is safe.

## Each step

Onsets are at 256 KiB every 20 ms, until the last rank has left. The costs are means, against detection off, from one to four runs of a development build.

| Change | Onsets within 200 ms | No fault | 0.1% everywhere |
|---|--:|--:|--:|
| Before | 1 of 22 | 5.4 | 10.3 |
| Trains in one send | 3 of 8 | 1.16 | 1.91 |
| Late trains count, once a prompt one has lost a probe too. A NIC knows when a call is open | 24 of 32 | 1.03 | 1.83 |
| The first test after a clean spell needs a ratio of 6, not 9. Late trains narrow the window | 31 of 32 | | 1.28 |
| Once a test has passed while siblings lose too, the network is lossy, and is probed less | 28 of 32 | 1.12 | 1.19 |
| Probes go just after a call ends, and not when the next is due | 45 of 48 | 1.03 | 1.07 |

The last two rows' onsets are at an MTU of 9,000. A late train may have met CoDel, which drops single frames, and that is why they had been discarded. But CoDel drops nothing from a prompt train, so one
prompt loss from each reflector rules it out.

## Results

These are from a release build after the steps above. Costs are the median and the mean call against detection off, each the median of 4 to 10 alternating runs. No healthy link was left in any run.

| Case | MTU 1,500 | MTU 9,000 | Target |
|---|---|---|---|
| 0.5% either way, 256 KiB every 20 ms | **98 of 104** in 200 ms; worst 347 | **97 of 104;** worst 399 | 95%, and all in 1 s |
| The same, 4 MB with no pause (development build) | **31 of 48;** worst 612 | | |
| The same, 4 KiB with no pause (likewise, a little earlier) | **15 of 32;** worst 445 | | |
| No fault, 4 KiB, one NIC | 1.00, 1.01 | | 1.05 |
| The same, two NICs | **1.07, 1.09** | 1.04, **1.07** | 1.05 |
| 0.1% everywhere, 256 KiB every 20 ms | 0.98, 0.99 | 1.10, **1.18** | 1.10 |
| The same, 1 MiB with no pause, four ranks a machine | **1.25, 1.26** | At 60,000: **1.22, 1.22** | 1.10 |

The bold figures miss. A job that never pauses leaves no moment at which probes are free: on a full core, 4,400 more small frames a second cost it a fifth. Half of that core's work is the tunnel's.
So probes beside payload were then cut by a third and sent every 40 ms, and on a lossy network by more, with an extra train after each call. In a development build, two NICs at 4 KiB then cost 1.01 and 1.00.
But 1 MiB at 0.1% and an MTU of 60,000 still cost 1.17, and 61 of 72 onsets were in time, where such a build had had 40 of 48.

Three faults were found after that, and **their mends have not been measured on separate machines.** The state of a lossy network lapsed between slow tests. An urgent test could wait 40 ms for a round.
And a clean NIC took its gray sibling for a lossy network, during the fault and after it had mended, which made its own next onset take a second. The audit found that one.
In namespaces, with a core for each of eight servers, the last code left 79 of 79 onsets in time (median 58 ms), and 1 MiB at 0.1% cost 0.99.

On 64 machines, an early form of this work ended a collapse in which a call of 1 MiB took 2 s. It still took 145 ms against about 95 with detection off, 4 of 8 onsets were in time and one was not found in 1.5 s.
An idle rank took 1.9% of a core there, where a wake-up costs 150 us. In namespaces it takes 0.8%.

## What was not kept

| Idea | Why not |
|---|---|
| Let two reflectors make up for an unlucky third | 15% fewer probes in the tail, for six times the false verdicts at 0.1% (Monte Carlo) |
| A ratio of 4.5 | 19% fewer, for nine times as many |
| No test of small frames while one of large frames is open | No better: 4 of 90 late against 1 (model) |
| Let tests wait for the end of the call where queues mark | Beside a tenant, 0.5% took 120 to 800 ms against 40 to 120 (simulated) |

## A drop in the sender's firewall

No onset of a rule on the sender's `postrouting` hook had ever been found, nor was one in 14 more tries. Such a rule fails the system call. `sendmmsg` then returns how many went before it, and the rest are
offered again, so only a batch's first message is ever lost. The rule also sees a train as one packet. That is no wire's loss, and it is still not found. The benchmark's `out` drops the tunnel's datagrams, after segmentation.

## Large frames alone

The median of 312 ms had two causes. Full-size probes waited for a link with room to spare, and so for the job to pause. And the transport's reports kept opening tests of small frames, which came first and always passed.
In direct mode a test now sends full-size probes beside payload, within the budget, and gives way only to a test of small frames that is not likely to pass. In the model, 120 onsets took 93 ms at the median; 5 took over 200, and the worst 951.
On the emulated fabric a test's 2,300 frames are 190 ms of a link of 100 Mbit/s, so there they still wait for room.

## Three servers

The audit's flapping trial had two findings, and the model reproduced both.

- A rank took its own pause for a sign of a crowded machine, and gave its next dead link 400 ms more: 444 ms. A stall that long is now ignored in direct mode.
- With one link dead and one rank paused on a rail of three, both remaining ends hear nobody. Other rails were not asked, because their subnets differ. A silent NIC on so short a rail now asks them anyway,
  and any echo clears it. Where no route joins the rails, the two ends still cannot be told apart.

On seed 1, 17 of 120 checks had failed and a healthy link was left twice. Now none fails, and the slowest took 112 ms.

## On the emulated fabric

In 16 draws of `graywire regret` the probes alone had cost over 10% against detection off. A test took half of the link even when it was the hundredth to pass, and a train of 128 took places in queues of 64 frames.
Beside payload, a test that follows a pass now takes a 24th, and trains are short where queues have marked. Twelve of the 16 then cost 1.10 or less. One with reordering costs 1.23. The other three have a tenant on 79 to 91% of the link, and cost
1.17, 1.27 and 1.52, from 2.02, 1.30 and 1.49. The short trains make 0.5% beside a tenant about 10 ms slower to find.
