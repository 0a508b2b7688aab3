# Unruly callers, from the outside

## The problem

The first audit's clients agree on the step after every failure, so it could not see [mixed sums](counting-calls.md), and its ranks drive one NIC each.
Someone who wrote none of the library wrote [a trial](../audit/check/README.md#unruly-callers) from the documents. These are the promises that it checks, and what three seeds gave at `0513d2c`,
on 32 cores at a load of 45 to 70.

| Promise | Judged | Broken |
|---|--:|--:|
| A result is the exact sum of one input from each member | 186,851 | 0 |
| Each n-th call runs with the others' n-th | 186,851 | 0 |
| No call is OK on one rank and Failed on another | 75,744 | 0 |
| An error leaves the buffer as it was | 71,771 | 0 |
| Messages arrive whole, in order and once | 29,222 | 0 |
| A call ends by its deadline | 230,498 | 0 |
| The job goes on once the faults end | 90 | 0 |
| A failed call has one step number on all ranks | 17,998 | **12,481** |
| It has one cause | 17,998 | **12,975** |
| The first failure after an OK has one step number (two seeds) | 626 | 0 |
| It has one cause | 626 | **6** |
| No call fails while a path is left | 56,280 | **over 200**, in two seeds |

**The check can fail.** At `fa5cb70`, 9,958 of 10,308 results mixed one rank's n-th call with another's m-th, and 289 calls were both OK and Failed. Each run also plants seven lies in its own record.

## What broke

- **A forwarder lost messages.** That is [mended](multipath.md#with-no-rail-in-common).
- **Calls still fail when two servers have no rail in common.** A third server is used only by links that are in service, so a healthy link that is serving its hold-down, of up to a minute, can leave none.
  After the mend, one step also waited out its 4 s beside a third server whose links were both in service. Its cause is not known.
- **Step numbers and causes differ** once calls are in flight. A recovery resets the default label, so a rank that is behind numbers its failed calls otherwise than one that had made them
  already. A refused call is also given the cause of the latest epoch's end, which may not be the one that failed it elsewhere. `fa5cb70` does the same. No sum is affected.
- **A caller that has finished recovering can be fenced, with no fault of its own.** If it is behind and starts several calls at once, the first is refused, and a later one is then taken for a call made before recovery,
  which fails the step for everyone.

Since then: a third server may forward by a link that is out; a rank that is behind keeps its labels until it is level; and a path's own mean, which one long stall
could raise to seconds, no longer sets how long it may be silent. That last is a guess at the unexplained stall. The differing causes and the needless fence are not mended,
and the trial exits with status 1 while they stand.

A record is void if every rank is down for so long that the job ends, since the next processes begin a new job, whose calls the checker confuses with the old one's.

## The check, repeated

Seeds 1 and 3, and seed 4 of `links` alone, were run again at `7df206e`, which has those mends. None of 191,786 results was wrong or mixed, and no outcome was split, buffer spoilt or deadline missed.

- **The long mean was a cause of stalls.** When two dead links came back for under a second and died again, 5 of 8 jobs stalled for seconds, and with the limit none of 8. `a_link_that_sticks_again_is_noticed_as_soon_as_the_first_time` fails without it.
- **Step numbers still differ,** in 7,131 of 13,578 failed calls, where it was 69%. The first failure after an OK had one number in all 673 cases, and two causes in 3.
- **Calls still fail while a path is left,** in two of the three seeds (189 of 92,660 calls). Twelve faults stalled a step for over a second, nearly all while healthy links were serving hold-downs.

Two more changes were tried. Labels were reset once for each join, and a rank that was behind by several missed some. Counting them took the differing step numbers to 457 of 7,543, and was kept.
Letting servers on separate rails try links that are out, and putting a forwarder that had timed out last, took the needless failures to 4 of 76,693 calls.
**That was not kept:** it broke `the_only_forwarder_passes_everything_on_though_its_links_stick` and `two_servers_whose_only_common_rail_is_serving_a_hold_down_use_it`. It is the place to begin.

## The check, a third time

Seeds 1, 3, 11 and 12 were run once each at `df9f8ac`, by someone who had written none of it, through 823 faults. None of 355,520 results was wrong or mixed, and no outcome was split, buffer spoilt or deadline missed.
The trial does not test P3, P4 or P5, nor faults of the store. All four runs exit with status 1:

- Of 29,206 failed calls, 1,388 had differing step numbers and 6,309 differing causes. The first failure after an OK had one number in all 1,497 cases.
- 120 of 135,343 calls failed while a path was left.
- **In two seeds the job did not go on once the faults had ended.** Rank 0's `close()` removed the store of a live job, if every other rank had at some time closed and been replaced. See [store.md](store.md).

The same four seeds were run once more at `2a8ab7b`, with that mended. The job always went on, and none of 416,316 results was wrong or mixed. Step numbers differed in 1,448 of 32,405 failed calls and causes in 6,868,
and 81 of 143,991 calls failed while a path was left. Those came in three bursts: two with no rail in common, and **one with a single link that was dead one way,** which was not traced. [Path checks](path-checks.md) have since replaced the rules that failed there.

Step numbers, causes and the needless fence have [since been mended](counting-calls.md#one-step-number-and-one-cause).

## The outcome protocol, with three members

[An epoch that goes on](resuming.md) had been checked with two members. With three, two calls and two freezes, every property holds in a chain (15.8 million states) and in a star (33.6 million).
With a vote poll and one freeze every safety property holds too (6.6 million), but that is too small for a call to fail after the epoch has gone on, so it is not kept as a test. With two freezes that check was stopped after nine minutes, unfinished.

## The check after the last fixes

Someone who wrote none of the library listed the promises of the README and the guarantees, and ran this trial and part of the audit once at `a54cdb9`, on 32 cores that other work shared.
Here seeds 12, 21, 22 and 23 ran over UDP, and 24 over libfabric's `tcp`, through 1,021 faults at a load of 22 to 38. **All five passed.** Of `audit/run`, 16 of its 37 trials ran with seed 1, at a load of 10 to 34. **One failed.**

| Promise | Judged here | In the audit's trials | Broken |
|---|--:|--:|--:|
| P1: the exact sum; here also of each rank's n-th call | 290,846 | 85,480 | 0 |
| P1: other collectives | | 53,426 | 0 |
| P2: never OK on one rank and Failed on another | 120,507 | 18,744 | 0 |
| P2: one step number and one cause | 33,196 | 215 | 0 |
| P2: an error leaves the buffer intact | 129,253 | 2,622 | 0 |
| P2: by the deadline | 369,570 | 140,242 | 0 |
| P2: fenced only with cause | | 99 | 0 |
| P2: the error names the culprit | | 182 | 0 |
| P2: an exit is told in 500 ms | | 95, in at most 87 ms | 0 |
| Messages arrive whole, in order and once | 44,707 | | 0 |
| No call fails while a path is left | 67,961 | | 0 |
| The job goes on once the faults end | 150 | 163 | 0 |
| P3: a link is left in 200 ms | | 35, in at most 122 ms | 0 |
| P3: a flapping link is left, and kept out | | 171 | 0 |
| P3: then within 15% | | 10 | **1** |
| P4: at most one needless reroute | | 12 short trials, with none | 0 |
| P5: 32 KB | | 4,444 readings | 0 |

**The miss** was in `gray-links`, at the last of ten faults: 165 ms a call before it and 191 after, or 15.9%. Calls had taken about 105 ms until two seconds before that fault, and the load was rising from 25 to 34, so other work is the likely cause.
That is not proven, and the trial was not run again. Two lossy links of an idle job, which are owed no 200 ms, were left in 55 and 800 ms. The checker left out 228 failed calls that a successor's join forgot, and none for [an unseen successor](changed-tests.md#a-successor-that-left-no-trace).

The same runs had all passed at `48f59e9`, before the last mends, with 277,381 sums here and at most 13.5% in `gray-links`. At `9fd884e` this trial had no wrong sum in 397,119, but seed 12 gave two causes for 2 of 6,374 failed calls,
after which the checker was changed, and one call over libfabric was 11 ms late at a load of 100.

**Not tried:** P4 for an hour; agents, PyTorch, GPUs and NCCL's plugin; `ordered` sums, lent buffers and a stranger's replays; the loss of the default store; separate machines; more than 32 ranks.
The trials were `gray-links`, `congestion`, `flapping`, `network`, `processes`, `embedded`, `direct`, and `direct-` with `busy`, `links`, `congestion`, `tenant`, `idle`, `watched`, `waking`, `flapping` and `flapping-4`.
