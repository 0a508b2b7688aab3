# The job's own frames as evidence, and probes that yield

**Problem.** Hosts alone spent 17 to 32% of a core on probes while they computed, and on 500 separate servers probes were two thirds of all bytes ([where the time goes](where-the-time-goes.md)).
Yet on [the rig](leaves-and-spines.md) they left 7 gray links of 96 in time. This is pieces 1 to 4 of [the plan](link-health-next.md).

## Why the rig was late

The plan blamed crowded cores. A trace of every train and every loss of payload, with a core for each server, showed other causes.

| What the trace showed | What was done |
|---|---|
| The job overflows the rig's queues of 10 ms by itself, in runs, and a test's own window does too. One overflow had a session count only probes that met *empty* queues, in trains of 8, for 500 ms. A first loss at 5 ms led to a verdict at 711 | A queue that overflows at over 4 ms is *long*. Trains keep their length beside it, and a probe counts if it queued for under two thirds of the delay at which it overflowed |
| Each of those runs opened a test of large frames, which needs 1,400 of them: 420 ms of that link. Such tests never ended | A run that has queued opens no test. Where a test of large probes would take over 100 ms, it looks only for a heavy loss, and ends after 24 probes if payload is clean too |
| A quarter of the receivers' losses were frames that came late | Both ends count those, the sender as in Eifel detection, and take them back |

## The design

- **One input.** Every transport keeps, for each peer and direction, the frames whose fate is known, those lost, their runs, those that came late, and how long they queued (`transport/src/tally.rs`).
  Worker threads and ranks that stand by pass on just that: a loss at once, and otherwise once in one to four rounds.
- **Payload clears a link.** The counts go into the agent's `Score`. On a link with 400 frames a round, a loss opens a test only if the next two rounds do not make up for it, or a third loss comes first.
- **Payload blames a link** if its case stands with the worst peer left out, peers with four fifths of the frames have lost some, and neither runs, spells, lateness nor delay look like a queue's (`ledger.rs`).
  A prober then needs only one lost probe from each reflector. NCCL's plugin, which has no prober, takes the ledger's word (`link_judge.rs`).
- **Probes yield.** The thread of the election reads the idle time of the rank's cores, and what its cgroup's quotas leave, four times a second (`os/src/spare.rs`). Under 0.65 of a core, and until there is 0.9,
  a link is owed frames only while it carries payload, every frame of payload counts, and background probes get a budget in proportion to the idle time. An unused link gets one train in 200 ms, at the same moment as the rank's others.
- **One budget.** A machine with over two NICs spends no more time on sending background probes than one with two.
- **Senders first.** Beyond 16 servers, a rank whose link fails first tells the last 64 ranks that began to send it payload, and the link's owner tells the planner. The flood follows, so `status` is as before.

## Figures

No idle machine was to be had. These are from 16 virtual cores of a machine at a load of 60 to 130, and no row has its 300 onsets.

| | `9fe4f9d0` | Now |
|---|---|---|
| A rank that computes, on 4 hosts of one core and two NICs (`benchmarks/steps`, one launch): its other threads' share of a core, where Gloo's take 0.4% | 24.2% | **0.7%** |
| The same: packets a second; wakes a second | 7,064; 1,904 | 18; 113 |

On the rig, the ranks have no spare core and never pause, so the first payload comes with the onset. Cells give the onsets left within 200 ms, and the verdicts' median in ms. No healthy link was left.

| | `7f7fec3b`, from [the baseline](leaves-and-spines.md#the-baseline), on an idle machine | Now, on cores that were 82 to 93% busy |
|---|---|---|
| 0.5% at 40 Mbit/s | 4 of 48; 643 to 790 | **2 of 16;** 322, at worst 982 |
| The same, by an earlier form of this work, on cores that were 20% busy | 1 of 4; 497 (`9fe4f9d0`) | 2 of 6; 177, at worst 339 |
| 0.5% at 400 Mbit/s | | **7 of 16;** 241, at worst 416 |
| Dead | 12 of 12; 126 to 135 | 8 of 8; 130 |
| 0.5% of large frames, at 400 Mbit/s | 0 of 12, at 40 | **0 of 6;** 376, and all within 640 |
| Runs of 8, at 400 Mbit/s | 0 of 12, at 40 | **0 of 6,** and no verdict in 1.1 s |
| A healthy step at 40 Mbit/s, where detection off takes 135 to 160 ms | 269 (`9fe4f9d0`) | 210 |

**So the aim of 99 in 100 is missed on the rig.** The first loss mostly comes within 50 ms, and the test is the rest. At 40 Mbit/s its 5,000 probes would take 92 ms of the whole link.
Why it is as slow at 400 Mbit/s was not traced. A run of 8 that follows any delay still passes for an overflow. The healthy step's remaining cost was not traced either. With detection off, changing source ports took it from 151 to 158 ms, on full cores.

In the simulator (`onsets 7001 100`, at `6cc69d19`: four servers of three NICs at 100 Mbit/s), no healthy link was left:

| 0.5%, either way | Late | Median and worst, in ms |
|---|---|---|
| An idle job | 0 of 100 | 39, 115 |
| Steps with pauses | 0 of 100 | 55, 131 |
| No pause | 1 of 100 | 71, 221 |
| No pause, and no spare core (`spare=0`) | 1 of 100 | 79, 365 |

Nor was one left in 180 s of incast with 1e-5 lost everywhere, and 684,855 queue drops.

**Not run:** the whole hour of that (`onsets 1 120 incast-noisy`), idle links and a slowly growing loss on the rig,
and the cost of a busy or an idle link that has a spare core. An idle one is probed as before.

The model's table of times, as the median and the worst of 7 seeds in ms, has no row that is later than before. The first form of this work had two, for 0.5% of large frames on queues that mark:

| Each on top of the last | Three reflectors | A loopback |
|---|---|---|
| Before | 163, 208 | 189, 381 |
| The first form | 200, 290 | 230, 280 |
| Where queues mark, a case of 5 is enough. A first loss of large payload opens their test, and small tests no longer follow each other meanwhile | 170, 220 | 173, 250 |
| Once payload has blamed the link, probes go only to reflectors that have lost none, and each loss is weighed at once | 145, 171 | 120, 250 |
| A loopback opens the large test no sooner than before, since that made a loss of all sizes take up to 103 ms and not 48 | **145, 171** | **121, 139** |
| Not kept: large probes beside payload; or at the link's whole rate | 167, 411; 311, 556 | 193, 860; 149, 171 |

These were chosen on the table's own seeds. With three reflectors, seven others gave 181, 231. Where queues do not mark, the fourth row made one test of the model late, so it is not used there.

## What failed, and what was not built

- **Verdicts from payload alone, with clean small probes as the only check.** Beside queues of three packets, 45 seeds of 50 then left a healthy link: the job's own overflow is steady, single and prompt, just as a wire's loss is.
  It is now allowed only on links too slow for large probes, under 3%, and if the server's other links carry payload cleanly. In the model that finds 0.5% of large frames at 100 Mbit/s within 2 s.
  In the simulator an earlier form of it, beside the job's long queues, did not within 1.4 s.
- **Ending the test of large probes early whenever they cost three times a small one.** At 1 Gbit/s the frames to a narrow peer then passed for clean payload, and 5% was missed.
- **A mask of faulty rails in acknowledgements** was the plan. A dead link carries no acknowledgements, so a message by another NIC is needed anyway, and that alone needs no new format and is repeated until it arrives.
  A rank that begins to send after the verdict still waits for the flood. No run at size has timed it.
- **A thread of its own.** The prober shares its NIC's socket with the transport, so it would need another port on every NIC. It still runs on the engine's thread.
- **Cheaper idle probes.** A train that comes whole still makes the prober send each probe by itself, which is most of the idle cost. A real wire would lose its datagrams singly, but `netem` and nftables lose it whole,
  and that is how a user would test the product. The 3% and the 200 ms cannot both hold while a datagram takes over 5 µs.
- **Source ports whatever the detection.** `no_rank_is_busy_in_a_recovery` failed with it again, with 708, 543 and 730 frames. What adds the 200 is still not traced, so [the patch](source-ports-always.patch) stays a patch.
- **A smaller crate.** `probe` grew from 5,055 lines to 5779, of which about 270 are the ledger and the plugin's judge. The sequential test still takes its credit from an older sum of payload's losses, which the ledger should replace.

## The bugs that this was to mend

| Bug | Now |
|---|---|
| OG4 | Open. With 8% lost everywhere from the start, one run left 2 links, and 7 at `9fe4f9d0`. After a jam neither left any. A verdict waits 12 ms for the other NICs, and should wait for their answer |
| BU28, BU29, R6, OF3, Z2701, LE1 | Their expected failures still fail. A delay of over 4 ms still excuses a loss, and flows still learn of source ports one by one |
| BU25 | A ledger alone no longer blames a link for half of its flows, but probes judge as they did. Its seeds were not run again |
| CK7 | It is the agent's, which has not changed. Not run |
