# Slow links, stalls and slow servers

## The problem

On [500 machines](where-the-time-goes.md) a step took 6.8 times its limit. With the detector off, 16 machines were 65% idle and took twice theirs. Second copies were up to a fifth of the payload, and slow servers had a full share of the work.

## The method

`benchmarks/machines/slow_links.py` imitates such machines in namespaces. Each server's NICs share one limited link and a process that delays packets, so the least round trip is 3 ms. That process and the server's ranks are stopped together at random, for 10 ms on average.
It showed the same idle links and the same copies at its first run. It ran beside much other work, and every figure is one job's. The detector was off unless it says otherwise.

The real machines were 16 of four cores, with eight ranks and eight NICs each, summing 400 MB of `bf16` in uneven buckets. Bare TCP gave the median one 129 MB/s, and the slowest 104. One build had a switch for each option, and stolen time differed from job to job.

| 16 machines | A step, s | Idle | Packets for each MB | Most stolen |
|---|--:|--:|--:|--:|
| Only [fewer copies](#second-copies) | 10.9 | 41% | 160 | 27% |
| And a queue target of 12 ms | **6.4** | 24% | 92 | 10% |
| And a longer lead | 6.8 | 24% | 91 | 14% |
| And a target of 40 ms, a window of 256 KB at least, and trains from 224 KB | 7.4 | 29% | 90 | 18% |
| And slow servers spared | 7.4 | 23% | 91 | 19% |
| The same with 12 ms, and naps of 4 ms | 9.1 | 38% | 94 | 37%, and that server was spared |
| The fifth row with the detector on, before its probes were cut | 19.9 | 29% | 300 | 28% |

At 6.4 s a server sends 156 MB/s, which is more than bare TCP did.

## Idle links

**The wrong guess was that too little was planned ahead.** It was the transport. A NIC's window aims at 2 ms of queueing, and takes the least delay of a round trip to be the queue. A stall delays a whole round trip, so it cut the window by about 0.7, and each round trip then gave back 7%.

| Six servers of two ranks at 60 MB/s, 5% stolen and one 40%. The bytes need 2.4 s | Steps of 75 MB, s | Thousands of sleeps for each GB |
|---|--:|--:|
| A target of 2 ms | 4.39, 3.96; 4.86, 4.10, 3.05 | 102; 93 |
| With a window of 256 KB at least | 4.45, 3.64 | 98 |
| A fixed target of 12 ms | 3.08, 3.13; 3.31, 3.24, 3.16 | 74; 63 |
| A target that rises by a quarter each time that a link runs dry | 3.85, 3.54, 3.48 | 72 |
| The same, with naps of up to 4 ms in place of 1 | 4.42, 3.87, 3.44 | 47 |

A fixed 12 ms would take a deep queue from TCP, and delay every vote on a steady network. So **the target rises on evidence** (`transport/src/queue_target.rs`): a queue beyond the limit that is gone a round trip later, while the window was full.
That cannot be the work of the cut, and it means that the link has been idle. The rule limits itself, since a longer queue runs dry less often. The target rises by half each time, to 32 ms at most, halves in 8 s, and does not rise while queues overflow.
A quarter had settled at 6 to 12 ms, and too slowly. A long target also allows trains, and naps of up to 2 ms.

Two other signals were rejected on paper. The way back holds the peer's queue, so a target that followed its delay would feed on itself. And a process's own wait for a core misses a stall of the whole machine.

### A longer lead: lost

[That patch](slow-links-lead.patch) let a server run 64 MB further ahead of its results, across calls, while its pieces took over 10 ms. It gained nothing on the 16 machines, on six in namespaces (3.2 s against 3.1), or on 24 in two levels (4.29 against 4.00).
On 128 simulated servers it changed no step's time, and those took 1.15 to 1.5 times what their bytes need. A lone call on the machines went from 0.47 s to 0.70, probably since results wait behind more partial sums.
**No job of three levels was tried,** which takes over 256 servers. A root there sends 21 results in a burst, so the lead may still be the limit.

## Second copies

Each copy was logged with its reason, on six servers of four ranks that stalled once a second.

| | Late messages | Late on a backup path | Duplicates that measure a backup | Stalled paths | In buffers | A step, s |
|---|--:|--:|--:|--:|--:|--:|
| Before, for each 1,000 pieces | 72 | 24 | 75 | 10 | 0.41 | 10.4 |
| With the allowance | 11 | 8 | 13 | 5 | 0.08 | 8.6, 8.9 |

Stalls were the least of it. A path is judged by the other rails' latest times, and where all share a queue those differ severalfold from moment to moment. So each NIC now remembers how late its own messages have been (`multipath/src/jitter.rs`), and sets the others no stricter standard.

The first design learnt patience from copies that lost the race. A link that is truly late would then lose more races as the patience grew, and end up hidden. An allowance that excuses only the *other* rails cannot do that. The rule for a silent path is as it was, so a dead link is left as soon as before.

With the longer queue target, copies were 0.005 buffers on the machines, and 0.055 with the detector on, where they had been 0.49.

## Slow servers

**Undone in `4b7e8465`.** Beside a tenant it [spared a healthy server](checks.md#a-healthy-server-is-spared) in 5 runs of 11, for a reason that was not traced. That is a false reroute, and P4 and the judge had been narrowed to admit the rest.
[The patch](slow-links-sparing.patch) applies to that commit. The design was as follows.

| Signal | Verdict |
|---|---|
| Which child is last at each owner | Not built. Servers send in staggered order, so each owner has a last child by design, and a majority of owners must be counted. A rank that merely begins late looks the same |
| How much of the time a server's links are busy | Not built. It is near one everywhere if all are alike, and includes latency |
| **How long its pieces take to its median peer** | Chosen. Others' pieces are slow only toward it. The scheduler has the times already, and they stay long while the server is spared |

Three members of each server report that to member 0 when it changes by a quarter, and never if it is under 10 ms (`datapath/src/laggards.rs`). A server whose median report is twice the median server's, for 3 s, gets 400 permille in the next plan, at which it owns nothing.
Finer shares would gain little: among eight servers, sparing one costs the rest a tenth, so it pays from 0.9 of their rate.

| Eight simulated servers, 24 MB a step | Steps, s | Before | The least, if it owns nothing |
|---|--:|--:|--:|
| One at 0.3 of the rate | 9.6, 4.3, 3.6, 3.3 | 8.1 to 9.1 | 3.1 |
| One at 0.6 | 3.4, 3.5, 1.8, 1.8 | 3.4 | 1.8 |
| All alike | 1.9, 1.8, 1.7, 1.7 | The same | 1.7 |

- Those figures are with half a second to confirm a laggard. On 16 machines with the detector on, that spared three or four servers in each of three jobs, some with little stolen time, and the rest sent up to 14% more. It is now 3 s, which has not run there.
- Reports were first sent as a call was planned. All of a step's small buckets are planned at once, so that took four steps.
- The median was first over the paths that had delivered within 2 s. A server whose window was full of pieces for the slow one had no others, and was spared too. It is now over the last seven.
- Of seven real servers on an overloaded machine, one at a third of the rate, a healthy one was spared first in one job, which left no room: steps took 5.9 to 6.2 s. Why it had seemed slow was not traced. A server that is twice as slow now takes such a place.
  In the next job the right one was spared within 2 s, and steps took 4.8 and 3.7 s, where it needs 3.0. With 3 s to confirm it, they took 3.5 to 3.7 s.
- A tenant on most of a server's links makes it slow too. The judge [allows that](changed-tests.md#with-slow-servers), and counts any other sparing as a false reroute.

**Left.** A server that is slow only inward is not found, nor one whose pieces take under 20 ms. Small groups all own alike, so the group with most slow servers takes as many owners from every other.

## The leak after a cut

[The patch that began pieces at blocks](passes-and-waits.md#pieces-begin-at-whole-blocks-undone) had failed the test that a cut of one of two servers leaks nothing, and so did the longer queue target. Here it was [R16](bugs/R16-stale-sender.md), an old leak:
the verdict was given 2.5 ms into the cut, and the other server's first probe after it was answered before the news had been repeated. That patch was not run again.

Now the end that knows waits (`Reticence` in `transport/src/outage.rs`). A faulty link of one of two servers leaves a probe that ends a silence of 100 ms unanswered for 25 ms. That test passes again. Of eight cuts of the known issue's, one still leaked, about 29 ms after the cut's end, and that was not traced.

## A lost NIC on limited links

Four simulated servers with shared NICs of 1 Gbit/s sum 24 MB, with one seed. A step takes 1.08 times as long without one NIC of eight, and 1.08 without one of four. No real job was timed.
The healthy step of eight NICs takes 44.5 ms, where an ordered sum's bytes need 36.

## The scenarios' first call: not mended

Simulated scenarios still plan their first call, which the product carries. [That patch](slow-links-first-call.patch) carries it, and mends most of one test's excess. The ratios must be 1.15 at most.

| With a carried first call, six seeds | 4 x 4 on Graywire's switches | 3 x 8 in direct mode | 4 x 8 in direct mode |
|---|--:|--:|--:|
| At `fef99e94` | 1.15 to 1.19 | 1.20 to 1.31 | 1.11 to 1.17 |
| With the patch | 1.13 to 1.17; five pass | 1.21 to 1.26 | 1.06 to 1.16 |

**On four NICs the emulated NIC's pacer is the cause.** A trace of every piece showed results for the degraded server waiting 2 ms behind frames that the pacer had already let go, once at the call's start and once at its end. The call takes 9 ms.
Three quarters of that lead gave 1.10 to 1.17, and half gave 1.08. More or fewer rounds, other shares, widths, slices and windows, and holding results back all gave 1.15 or more. The shorter lead leaves real emulated processes less slack, and that was not measured.

**On three servers it is mostly the commit.** The step takes 0.35 ms, of which the commit is 0.09, and 0.14 to 0.16 beside the lost link. In a healthy job the root's server begins last and holds the result last, so the others' votes have already come. Now the degraded server is last, and its vote adds a hop and a relay.
The best of 25 plans gave that server no relief and cut the call into four or five rounds of 4 KB: 1.12 to 1.25, with a mean of 1.15. It would have to finish a hop before the others.

With the patch, `known_issue_the_first_probes_fill_a_shared_queue_of_seconds` also stops failing, for no reason that was found.

## What stands in the way

| Gap | The measurement |
|---|---|
| Bytes | The machines sent 2.52 buffers, which is 1.34 times an ordered sum's. Their inputs span 16 binades. No race on limited links has used a real model's gradients |
| The links' rate | Steady simulated links are 81 to 98% full, from step to step. With stalls, the likeness reached about 70% |
| Wake-ups | Sleeps fell by about 30%. A slow link still wakes a rank for every three or four frames, and naps of 4 ms seemed to lengthen steps |
| Size | It has since run on [64 machines](beside-gloo-at-size.md), with the sparing |
| The detector on, or a very slow server | At `c112b43b`, 16 other machines took 13.3 and 14.1 s for 400 MB, where `fef99e94` took 22.6. With the detector off they took 11.9 s, beside a spared server that was 53% stolen. That job sent 98 packets for each MB, as the fixed target of 12 ms had, so the target probably rose |
