# Giving each path what it can deliver

## The problem

Only loss, or a low rate, could move traffic off a link. One link that was 20 ms late made every step 4.3 times as long, and one that another tenant filled to 90% made
it 10 times as long, though losing either outright costs 1.10. A dead link cost the step that it hit 55 ms, waiting for its verdict. All figures here are simulated, on
`scenarios/short-step.toml` (4 servers of 8 NICs; a healthy step communicates for 20.2 ms) unless they say otherwise.

Without a re-plan, a link that is simply unplugged costs 1.148. That is the most that a scheduler can hope for, since it may not re-plan on account of congestion.

## What to measure

| Signal | Against |
|---|---|
| A flow's window over its round trip | It varies threefold on healthy paths, with the number of senders that share the receiver |
| A flow's goodput while it is busy | It is one part in 31 of a healthy NIC when there are 31 peers, so a lone message on a crowded link looks faster |
| The time from queueing a message to its acknowledgement | It includes this rank's own queue, and so means nothing alone |

The first two were rejected on paper. The third ships, because its flaw is the same on every rail: ranks publish it in shared memory, and each compares its path with the
other rails to the same server. It needs nothing of a carrier but completions. The one thing that a carrier adds is that a retransmission timeout has passed,
since completions are too far apart to find a dead link in a few round trips.

## What failed

| Attempt | Healthy | 20 ms late | 90% tenant | What was wrong |
|---|--:|--:|--:|---|
| Steer each share, sample by sample, toward 0.8 of the median rail's time | 25.3 | 27.0 | 29.3 | A message's time depends on its place in the burst. Healthy paths lost shares, and never earned them back, since a NIC's flows share its queue |
| An integral controller on means, with slack above a share of one | 20.2 | 23.2 | 27.0 | Relays were given messages for the slow link, and those were never sent again |
| Publish that a path is slow, and let any message be overdue | 20.2 | 23.2 | 23.2 | The gain was for each sample, so a longer step had more of it: the demo's ratio went from 1.20 to **2.18** |
| A gain for each unit of time; a tolerance of 1.1 over the upper quartile | 20.2 | 23.2 | 23.2 | With two NICs the quartile is one other rail, and chance moved load. The duplicates then doubled it: a healthy `floor.toml` of 4 x 2 went from 248 to **401 ms** |
| A tolerance that shrinks with the number of rails, and a standard that is never older than the other NIC's latest message | 20.2 | 23.2 | 23.2 | See below |

Twice the harm was on a shape that the work had not been tuned on, and an existing test caught it. So the last design was also run against the old code on 40 random shapes
of 2 to 8 NICs: 20 healthy ones took 1.001 times as long (at worst 1.01), and 20 with a link down 1.001 (at worst 1.03).

## What the regret campaign added

On [100 random conditions](regret.md), runs with detection off took 0.81 times as long as before, but 18 of them took over 1.05 times. There were four causes.

| Cause | Worst case, ms: old code, first scheduler | Mend | Now |
|---|---|---|--:|
| When every rail is slow, timeouts fire on all, and each sent its messages again by the others | Seed 95: 21.9, 26.4 | Ranks publish that a path is silent. While most are, none has stalled | 21.9 |
| Two of four rails wasted most of their frames under go-back-N, and hid each other from the quartile. The count of wasted frames had been deleted as a second mechanism | Seed 66: 15.6, 28.8 | A path's part of repeats is compared with the best rail's | 16 |
| Three late rails of four hid each other too | Seed 78: 202, 203 | The baseline is at most four times the best rail's time. At twice, a rail that a re-plan had left half idle drew all the load, and one shape took 1.29 times as long | 50 |
| A real stall of 66 ms taught the rank patience, so the next was waited out | Seed 0: 32.9, 35.5 | Only silences under 25 ms teach it | 34 |

One of 80 shapes is still slower than before by more than 4%: a ring of three servers with two NICs and one link down takes 1.12 times as long, because load moves to the rail that the ring has left idle.

**Wrong guesses.**

- That a path should be steered until it is as quick as the others. One that can carry a tenth of its load then gets one message a step, which is that step's last. With eight
  rails, a path that keeps under three quarters of its share now carries only duplicates.
- That a message on a slow path should be sent again as soon as it is later than usual. Where every queue is deep, the second copy waits as long as the first: two real NICs
  behind 100 ms queues sent 13% more bytes.
- That one retransmission timeout is a stall. In a first step, before any round trip is known, healthy paths had dozens.

## A second design, and three smaller ones

With 17% of [random conditions](regret.md) still missing their target, two weaknesses were traced. When two rails of four are late, each is the other's standard, and both keep their shares. And a
link that a tenant fills to 80% goes back and forth between carrying duplicates and carrying a step's last message.

Earliest completion first, as in ECF, has neither. It needs a rate for each path, which had been rejected on paper. But what the *whole NIC* sent while a message waited does not depend on the
number of peers, or on the message's place in its burst. `bc9d9ed` gives each message to the rail with the least round trip plus backlog over that rate.

Seeds 2,000 to 2,639, in the simulator. Times are geometric means over those of the shares.

| Design | Regret over 1.10 | Over 1.25 | Time | With detection off | Fault-free |
|---|--:|--:|--:|--:|--:|
| **Shares** | 100 | 45 | 1 | 1 | 1 |
| Earliest completion, by backlog alone | 99 | 44 | 1.013 | 1.024 | 1.007 |
| Earliest completion, with the round trip | 95 | 38 | 1.007 | 1.016 | 1.004 |
| The same, moving only for a gain of half | 103 | 52 | 1.003 | 1.010 | 1.000 |
| Shares, where a rail that leaves its NIC idle is no standard | 99 | 46 | 0.999 | 1.002 | 1.000 |
| Shares, with small messages sent again at their first timeout | 101 | 44 | 1.001 | 0.999 | 1.000 |
| Shares, with no standard from late rails, and diversions weighted by delivery time | 106 | 37 | 1.031 | 1.018 | 1.000 |

Earliest completion mended both cases: two late links went from 34 to 24 ms, and the tenant from 37 to 33. But it acts on every noisy estimate. It made 45 draws over 10% slower and 30 faster, and 8 fault-free
runs slower too, and its regret improved partly because its rival with detection off got worse. Shares stay. Sending a late message again as soon as another NIC is idle was also tried, on 512 draws. It cut the
tenant's case to 31 ms, and made runs with an unplugged link 1.7% slower.

**The wrong guess** was that the scheduler was what held regret back. With re-planning turned off for it and for its rival, only 5 of 184 draws lost over 10% to unplugging. The gap is mostly the re-plan, which
P4 forbids for a busy link, and which hosts alone have no grounds for on a late one.

## A queue of its own making

No simulated job has ranks with sockets on each other's NICs, and real ones that do were far slower than with static striping, with no fault at all. As a call began, a NIC's queue grew from nothing to 200 ms
in the kernel. Its messages seemed late beside the other rails' last times, and the other NICs seemed idle, since all that they held was in the kernel too. What was then moved onto a NIC slowed its owner, who moved work in turn.

Three servers of four ranks and four NICs at 60 Mbit/s, in namespaces; 16 MiB; five runs each, side by side, on a busy machine. With the scheduler's three rules off a call took 860 to 1,020 ms.

| | Median, ms | Range |
|---|--:|--:|
| Before | 1,258 | 997 to 1,419 |
| Shed only to a NIC with little *in flight*, and not merely little unsent | 1,186 | 855 to 1,261 |
| Hold nothing against a path whose NIC delivers at three quarters of the server's peak rate | 1,358 | 863 to 1,447 |
| **The first, and the second from half the peak** | 918 | 894 to 973 |

It also ended a drift among healthy rails in the model of 64 servers, whose steps grew from 11.9 to 12.3 ms and now stay at 11.7. On 116 random conditions it made no difference overall (1.006), though one with four stalling links took 1.7 times as long. No test covers it, since the simulator only relays.

## The second step on a very late link

A message was overdue only after twice its own path's usual time. So the step after a link became 100 ms late took 183 ms: that path's first times were in, and it had yet to lose its share. A message is now
overdue at under four times the other rails' time whatever its path's habits, and that step takes 62 ms.

## Uneven traffic

`benchmarks/direct-links/uneven.py` runs three servers of four ranks and four NICs at 100 Mbit/s, in namespaces, and checks every result. These are single runs on a busy machine, so differences of a tenth mean little.

| Step, ms | Striping | Healthy | One link at a fifth of its rate | Losing 0.5% | Dead |
|---|---|--:|--:|--:|--:|
| Six buckets of DDP's mix of sizes | dynamic | 156 | 307 | 231 | 218 |
| | static | 155 | 771 | 200 | 212 |
| The same, with another rank 50 ms late in each step | dynamic | 202 | 216 | 279 | 266 |
| | static | 224 | 741 | 259 | 228 |
| All-to-all there and back, with two experts of twelve eight times as busy | dynamic | 296 | 362 | 307 | 336 |
| | static | 293 | 1,048 | 305 | 293 |

Where only the scheduler can help, it is 2.5 to 3.4 times as quick. Where a verdict has removed the link, it was slower in all six pairs, by 1 to 17%.

## After a partition

`steps_are_as_quick_as_before_once_a_partition_has_healed` began to fail when the transport's timers changed. It had been passing by luck: four seeds of six were slow before the change too.
The first rail to answer after an outage is given what all the others hold, takes 70 ms over it, and was then judged slow and made a backup for several steps.

| Tried | Seeds of 12 that are still over 1.02 three steps later |
|---|--:|
| Ignore the times of messages that were queued during the outage | 6 |
| That, and give no copies to a rail that is silent like the rest | 10 |
| **Ignore a path's times until its backlog from the outage has drained** | 2 |

The wrong guesses were a collapsed window and a timer that was still backed off. Windows were whole. The two seeds that remained, at 1.04 and 1.10, went with [path checks](path-checks.md#after-an-outage).

## Where it stands

| Event on one link, with no verdict | Before | Now |
|---|--:|--:|
| 20 ms late | 4.31 | 1.149 |
| 100 ms late | 20.2 | 1.15 |
| A tenant at 90% | 10.0 | 1.147 |
| A tenant at 50% | 2.37 | 1.36 |
| Dead in mid-step: extra time in that step | 55 ms | 7 ms |

A link that is *mildly* bad is the weak case: its messages take about 1.3 times as long as usual, which is close to what chance does.
