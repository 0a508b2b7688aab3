# The check, run on the fixes

[The check](../audit/check/README.md) was run by someone who wrote none of the code, on release builds, with every node its own process, on eight cores of its own in a busy machine.
No result was wrong, no call was OK on one rank and Failed on another, and no message was lost. The promises under "What broke" did not hold.

## What was run

| Commit, by its subject | Command | Time | Result |
|---|---|--:|---|
| Record the detector's false alarms and memory | `audit/check/run --seed 7411`, before `recovery/` | 6 min | Broke B3, B4, D10 and D38. `torch-heedless` could not run, as the backend had not been installed; it held later |
| The same | `recovery/`, seeds 1 and 2, while it was being written | 2 min each | Broke D10, D12, D25 and the one winner of shrinks |
| Show what a forgetful store and a late interrupt can still do | `recovery/`, seed 9203; `amnesia-loops` and `amnesia-post`, seeds 11 and 12 | 3 min | The same four. 73,354 OK results with seed 9203, all right |
| The same | `python audit/unruly.py --seed 9204`, before and after [its caller was mended](changed-tests.md#the-round-of-fixes-after-5ce9171) | 2 min each | Held. 88,505 sums in the first, and 10,717 messages in the second |
| The same | `audit/run --quick --seed 9205` | 2 min | Held. 14,901 OK results |
| Keep the unruly callers' receives posted, since a timeout now ends a stream | `audit/check/run --seed 7412` | 8 min | Broke B3, D10, D12, D36 and the one winner of shrinks. `joins-time-out` could not start |
| Have the recovery trials' first processes begin together | `recovery/`, `fabric-chaos` and `fabric-unruly`, seed 7412 | 3 min | Broke D12. 58,082 OK results, all right |
| The same | `shrinks-*` and `amnesia-shrinks`, seeds 21 to 24 | 1.5 min | Broke D24 with seed 21. Never did two sides win |

Eight trials of `recovery/` were also run against `5ce9171`, with stand-ins for `calls` and `acknowledge`, whose own rules were disregarded.
They found mixed sums, a split outcome, lost messages, and two winners in every round of shrinks. The repros of the single bugs were not run here.

## What broke

| Promise | What happened | Bug |
|---|---|---|
| B9, D24 | Both sides won a shrink when the store forgot the first, in 4 runs of 4. It has held in 5 of 5 since the ranks choose | U3, X1501 |
| D24 | Since then, no side won across a one-way cut between halves, 3 times | [X1105](bugs/X1105-no-shrink-wins-across-a-one-way-cut.md) |
| D10 | The two sides of a split were told different causes, in both whole runs | [X1405](bugs/X1405-two-causes-for-one-failure.md) |
| B2, D12 | Healthy ranks were fenced in jobs of two ranks or two servers, in every run | [X1407](bugs/X1407-the-loss-of-the-first-of-two-fences.md) |
| D38 | A step failed on a dead link beside a healthy one that was held out, once | [X1102](bugs/X1102-a-dead-link-beside-one-that-is-held-out.md) |
| D25 | `init` outlasted its timeout, twice | [X1104](bugs/X1104-init-outlasts-its-timeout.md) |
| B3, D36 | Hosts alone missed the 200 ms, most of all in a job that never pauses, among links that all lose, and beside a tenant | A9 |
| B3, D36 | Among three hosts, a link that received nothing stayed, with seed 7411; one that lost 90% stayed, with seed 7412 | A8, X1001 |
| B3, D36 | One packet of payload entered a link that all had left, with seed 7412 | A10 |
| B3, D34 | Switches took up to 542 ms over loss in runs | A11 |
| B4 | A shallow queue took one healthy link out, with seed 7411 | A12 |

Both whole runs came before the fix of A10, and before idle links were watched by default. The first also came before the fixes of A8 and A12.

**Faults of the check.** With seed 7412, one `Fenced` in `direct-unruly` is counted against D12, but its caller had skipped a recovery after `TimedOut`, which D12 allows.
In the last run of `recovery/`, a new rule wrongly blamed the one receive that is promised to fail after a replacement; it was mended, and the same record then held.
With seed 7411 the lie `one_rank_fails_a_good_call` was missed, since it was planted in a call whose handle every other rank had dropped. Neither rule nor lie was changed. With seed 7412 all 45 lies were caught.

## The whole runs, by rule

Judgements that broke, of all that were made. "Unsure" ones are misses that a stall of the machine could explain.

| Promises | Rule | Seed 7411 | Seed 7412 |
|---|---|--:|--:|
| B1 D1 D2 D3 D5 D6 D8 D19 D64 | a result is the exact sum of the calls that were meant for each other | 0 of 55,523 | 0 of 45,340 |
| B1 D1 D5 D7 D19 D24 | every kind of collective gives the result of the calls that were meant for each other |  | 0 of 48,076 |
| B1 D17 D23 | a call is OK only once all ranks have made it alike | 0 of 55,523 | 0 of 45,340 |
| B1 D19 | a fenced rank's collectives are fenced until it has acknowledged or resynced |  | 0 of 24 |
| B1 D26 D28 | an interrupted or dropped call leaves its input or the whole sum | 0 of 2,034 | 0 of 1,872 |
| B1 D26 D30 | a buffer is not touched once its call has ended | 0 of 60,843 | 0 of 50,221 |
| B1 D5 D11 | after an error the buffer holds its input | 0 of 7,051 | 0 of 9,871 |
| B1 D9 D17 D19 | a collective is OK only once all members have made it alike, at one place in their counts |  | 0 of 42,281 |
| B2 B9 D23 | a call ends as OK, Failed or Fenced, unless its rank was taken over | 0 of 3 | 0 of 2 |
| B2 B9 D9 D10 | no call is OK on one rank and Failed on another | 0 of 9,693 | 0 of 22,612 |
| B2 D10 | all ranks are told the same step | 0 of 1,372 | 0 of 2,186 |
| B2 D12 | a rank is fenced only if it, or the store, was struck | 0 of 340 | **47** of 453 |
| B2 D13 D14 D22 D29 | a call ends by its deadline | 0 of 71,373 | 0 of 143,146 |
| B2 D19 | an error has its call's step number | 0 of 6,556 | 0 of 9,231 |
| B2 D25 | a join ends by its timeout | 0 of 6,023 | 0 of 8,950 |
| B2 D9 D10 | a fenced call's end is told truly |  | 0 of 111 |
| B2 | a rank that is still joining learns of a failed step by its deadline | 0 of 6 | 0 of 6 |
| B3 B6 D37 | steps then stay within 15%, one leaf in eight, by switches | 0 of 1 | 0 of 1 |
| B3 B6 D37 | steps then stay within 15%, one link in eight, by hosts | 0 of 2 | 0 of 2 (2 unsure) |
| B3 B6 D37 | steps then stay within 15%, one link in eight, by switches | 0 of 2 | 0 of 2 |
| B3 B6 D37 | steps then stay within 15%, one link in eight, in short steps | 0 of 1 | 0 of 1 |
| B3 B6 D37 | steps then stay within 15%, one link in eight, on a ring | 0 of 1 | 0 of 1 |
| B3 B8 D41 | a link stays out while it is faulty | 0 of 92 | 0 of 92 |
| B3 D34 D43 | a link is left within 200 ms, in a step, by switches | 0 of 3 | 0 of 3 |
| B3 D34 | a link is left within 200 ms, beside a paused rank, by switches | 0 of 2 | 0 of 2 |
| B3 D34 | a link is left within 200 ms, idle, by switches | 0 of 3 | 0 of 3 |
| B3 D34 | a link is left within 200 ms, in a step, by switches | 0 of 14 | 0 of 14 |
| B3 D34 | a link is left within 200 ms, through a restart, by switches | 0 of 1 | 0 of 1 |
| B3 D34 | a link is left within 200 ms, with loss in runs of 8, by switches | **3** of 5 | **1** of 5 |
| B3 D34 | a link is left within 200 ms, with loss of large frames, by switches | 0 of 2 | 0 of 2 |
| B3 D34 | no payload enters a link that all have left | 0 of 25 | 0 of 24 |
| B3 D35 | a link is left within 200 ms, idle, by agents | 0 of 3 | 0 of 3 |
| B3 D35 | a link is left within 200 ms, in a step, by agents | 0 of 8 | 0 of 8 |
| B3 D35 | no payload enters a link that all have left | 0 of 11 | 0 of 11 |
| B3 D36 | a link is left within 200 ms, beside a paused rank, by hosts | **2** of 5 | **1** of 5 |
| B3 D36 | a link is left within 200 ms, idle, by hosts | **1** of 5 | 0 of 5 |
| B3 D36 | a link is left within 200 ms, idle, dead one way among three hosts, by hosts | **1** of 2 | 0 of 2 |
| B3 D36 | a link is left within 200 ms, in a job that never pauses, by hosts | **8** of 10 | **9** of 10 |
| B3 D36 | a link is left within 200 ms, in a step, by hosts | **5** of 16 | **4** of 16 |
| B3 D36 | a link is left within 200 ms, in a step, dead one way among three hosts, by hosts | **1** of 4 | **1** of 4 |
| B3 D36 | a link is left within 200 ms, on a link that another tenant fills, by hosts | **3** of 3 | **3** of 3 |
| B3 D36 | a link is left within 200 ms, when all others lose 0.1%, by hosts | **3** of 3 | **3** of 3 |
| B3 D36 | no payload enters a link that all have left | 0 of 32 | **1** of 34 |
| B3 | an idle link is left within 200 ms of the onset, by hosts alone | **1** of 3 | **3** of 3 |
| B4 B7 B8 D42 D48 | no healthy link is left, by agents | 0 of 2 | 0 of 2 |
| B4 B7 B8 D42 D48 | no healthy link is left, by hosts | **1** of 11 | 0 of 10 |
| B4 B7 B8 D42 D48 | no healthy link is left, by switches | 0 of 7 | 0 of 7 |
| B5 D45 | a switch has at most 32,768 private bytes, by the kernel's limit, and a packet buffer of fixed size | 0 of 1,451 | 0 of 1,667 |
| B8 D41 | a mended link returns by itself | 0 of 85 | 0 of 85 |
| B9 B1 D24 | of competing shrinks only one wins |  | **1** of 24 |
| B9 D15 D20 D38 | no step fails for a fault of links or of the store alone, or for a short pause | **16** of 7,083 (24 unsure) | 0 of 10,697 (48 unsure) |
| B9 D23 D24 | a process that takes over knows it, and the job keeps its size | 0 of 411 | 0 of 639 |
| B9 D25 D31 D32 | the job goes on once its faults are over | 0 of 162 | 0 of 328 |
| B9 | no agent or store dies unless it is killed | 0 of 30 | 0 of 56 |
| B9 | no rank dies unless it is killed | 0 of 51 | 0 of 200 |
| D10 | all ranks are told the same cause | **2** of 1,372 | **8** of 2,186 |
| D11 D22 | a receive that fails leaves its buffer |  | 0 of 106 |
| D16 | an exit is reported within 500 ms | 0 of 84 | 0 of 96 |
| D18 | nothing succeeds after a failure until a join | 0 of 335 | 0 of 289 |
| D19 | `calls` counts every collective, alike on all ranks |  | 0 of 45,036 |
| D19 | an acknowledgement lists the fenced calls, and no others |  | 0 of 76 |
| D21 | the error names the rank that was killed or paused | 0 of 188 | 0 of 207 |
| D22 D23 | a replacement's first message comes after an error |  | 0 of 101 |
| D22 D23 | no message is from before a resync, or was meant for a predecessor |  | 0 of 16,463 |
| D22 | a message arrives whole, once and in order | 0 of 2,010 | 0 of 2,009 |
| D22 | a message is whole, is its receiver's, and was sent OK |  | 0 of 16,463 |
| D22 | a stream in which a receive has timed out gives nothing until a resync |  | 0 of 1 |
| D22 | an orderly exit leaves the others' messages alone |  | 0 of 130 |
| D22 | messages come once, in order, and with none left out but by a resync |  | 0 of 16,463 |
| D22 | what was sent before a good `close` arrives |  | 0 of 19 |
| D24 | a shrink gives the members that were asked for |  | 0 of 57 |
| D24 | one side of a shrink goes on |  | 0 of 24 |
| D26 | an interrupted call that did not fence its rank was not made | 0 of 45 | 0 of 52 |
| D27 | a senseless call is refused | 0 of 2,628 | 0 of 2,453 |
| D36 | an idle link is left within 200 ms of the next call | 0 of 3 | **1** of 3 |

## After the last fixes

Another person ran these once each, on a release build of `077171d`, on eight cores of their own while CI ran on the rest. No result was wrong, no outcome was split, no message was lost, and nothing hung.

| Command | Time | Result |
|---|--:|---|
| `audit/check/run --seed 190417` | 8 min | Broke B2, B3 and D10, in 98 judgements. All 63 trials ran, with 1,222 faults. 123,021 OK results and 25,231 messages were right, 188,679 calls kept their deadlines, and each of 31 contests of shrinks had one winner |
| `python audit/unruly.py --seed 190418` | 2 min | Held. 87,372 OK results and 14,779 messages |
| The repros of O1, O4, O7, O13, U1 to U4, U9, K3, W1, T2, N4 and N8 | 1 min | All 14 held |

| Promise | What broke | Times | Bug |
|---|---|--:|---|
| B2, D12 | Healthy ranks were fenced at the loss of the first of two ranks or servers | 52 of 561 | [X1407](bugs/X1407-the-loss-of-the-first-of-two-fences.md) |
| B2 | The second of two servers was fenced at the loss of the first, with the store | 14 of 14 | [X1408](bugs/X1408-two-servers-lose-one-and-the-store.md) |
| D10 | One failure had two causes, across a split or among many faults | 7 of 2,785 | [X1405](bugs/X1405-two-causes-for-one-failure.md) |
| B3, D34 | Switches took 278 and 514 ms over loss in runs | 2 of 5 | [A11](bugs/R3-loss-in-runs.md) |
| B3, D35 | Agents did not leave an idle link that lost 0.5% in 600 ms | 1 of 3 | [X1901](bugs/X1901-agents-miss-an-idle-link.md), **new** |
| B3, D36 | Hosts alone were late: in a job that never pauses, 8 of 10; in one that does, 6 of 16; beside a tenant, 3 of 3; among links that all lose, 3 of 3 | 20 of 32 | [A9](bugs/A9-hosts-alone-are-late.md) |
| B3, D36 | Among three hosts, a link that lost 90% took 437 ms | 1 of 4 | [X1001](bugs/X1001-a-link-that-loses-nearly-everything.md) |
| B3, D36 | Among three hosts with a paused rank, a link that lost 5% stayed for all 600 ms, as in both earlier runs | 1 of 5 | [A8](bugs/A8-a-deaf-link-among-three-hosts.md) |

Each was matched to its bug by its trial and its first finding, and not traced. Unsure were 42 failed steps of 13,076 judged, one late link, and both measures of the 15% by hosts alone, so this run says nothing of that.

44 lies of 45 were caught. `one_rank_fails_a_good_call` again fell on a call whose handle every other rank had dropped, where it is no split. Planted by hand in the first call of that record with two OKs, it was caught.

## The second round of fixes

A third person ran these once each, on a release build of `671ab25`, on eight cores of their own while the other 24 had a load of 100 to 300.
No result was wrong, no outcome was split, no message was lost, and nothing hung. No healthy rank was fenced in a job of two ranks or two servers.

| Command | Time | Result |
|---|--:|---|
| `audit/check/run --seed 290551` | 10 min | Broke B2, B3, B9, D10 and D21, in 78 judgements. All 69 trials ran, with 1,326 faults, and all 48 lies were caught. 118,094 OK results and 20,930 messages were right |
| `python audit/unruly.py --seed 290552` | 2 min | Held. 55,731 OK results and 9,372 messages |
| `audit/run --seed 290553`, whole, and with no change to its callers | 7 min | Broke the 200 ms in 50 judgements, and the name in an error in 6. All 33 trials ran. 163,823 OK results and 12,918 messages were right |
| The repros of 142 bugs that were marked mended, over half of them on three crowded cores | 34 min | 136 held. That of [A10](bugs/A10-payload-enters-a-link-that-is-out.md) showed its bug. Those of A5, H7, O10, H14 and O6 [no longer run](changed-tests.md) |
| `loops-late-commits`, seeds 290601 to 290606, to trace X2903 | 3 min | The first three fenced healthy ranks. In the first, three calls of `init` that failed also outlasted their timeout of 1 s by up to 793 ms, as in [X1104](bugs/X1104-init-outlasts-its-timeout.md) |

| Promise | What broke | Times | Bug |
|---|---|--:|---|
| B2, D12 | The loss of two of the three deciders fenced healthy ranks | 24 of 463 | [X1406](bugs/X1406-the-loss-of-two-deciders-fences.md) |
| B2, D12 | A healthy rank was fenced just after a recovery | 1 of 463 | X2903 |
| B9, D21 | Two slow steps failed with no fault that could fail them, and named a healthy rank | 7 of 10,777, and 16 of 256 | Perhaps X2902 |
| D10 | The two sides of a cut were told different causes | 10 of 2,343 | [X1405](bugs/X1405-two-causes-for-one-failure.md) |
| D21 | In `audit/run`, three steps that failed beside a NIC of 10 Mbit/s named nobody | 6 of 780 | [Limit 6](../docs/guarantees.md) |
| B3 | Switches took up to 458 ms over loss in runs | 3 of 30 | [R3](bugs/R3-loss-in-runs.md) |
| B3 | Agents took 355 ms over a loss of large frames | 1 of 15 | [X2201](bugs/X2201-a-loss-that-spares-probes.md) |
| B3 | Hosts alone were late. Three were losses of large frames, and one a loss of 90% | 15 of 58 | [A9](bugs/A9-hosts-alone-are-late.md), X2902, [X3](bugs/X3-large-frames-and-hosts-alone.md), [X1001](bugs/X1001-a-link-that-loses-nearly-everything.md) |
| B3 | In `audit/run`, where eight trials share eight cores, hosts took up to 923 ms | 49 | A9, and perhaps X2902 |
| B3 | There too, with switches, a rank that woke beside a flapping link took 241 ms | 1 of 51 | Not traced |
| B3 | One packet of payload entered a link that all had left | 1 of 84 | [A10](bugs/A10-payload-enters-a-link-that-is-out.md) |

Unsure were 48 failed calls, 5 late links, and the 15% by hosts alone.

Three bugs were new, and two of them came from fixes. No rule measures either of those: they were noticed in how few calls the trials had made.

- [X2901](bugs/X2901-a-store-taken-for-a-double.md): with the default store, `init` took 4 s or more under a launcher that is process 1.
- [X2902](bugs/X2902-hosts-probes-slow-a-healthy-job.md): with no fault, eight ranks of four NICs on four cores took 400 to 1,350 ms a step, and 140 with detection off.
- [X2903](bugs/X2903-fenced-just-after-a-recovery.md): a healthy rank was fenced just after a recovery.

**What the check gained.** Six trials, which take about a minute more, and three lies. No fault, limit or timing of an older trial changed.

| Trial | What it adds |
|---|---|
| `torch-recovers` | Overlapping sums and messages through PyTorch, with `graywire.torch.recover`, among kills, cuts, pauses and an empty store |
| `torch-trains` | `graywire.torch.train` among the same faults. The weights and a buffer are checked after every step on every rank |
| `two-of-five` | Two hosts are lost at one instant (X1406) |
| `direct-large`, `agent-large` | Loss of large frames alone (X3, X2201) |
| `held-out` | A link dies beside one that is held out (X1102) |

**Its two known faults are mended.** The lie `one_rank_fails_a_good_call` is planted only in a call that was OK on two ranks. And D12's rule accepts a `Fenced` from a caller whose own collective had timed out
in its recovery and who has not recovered since, as D12's words do. That timeout must still have a fault for its cause.

**After the fixes of X2901 and X2902,** six trials ran once on a release build of `025d14a`, with seed 6: `direct-gray`, `-held`, `-signals`, `loops-late-commits`, `torch-recovers` and `-trains`. All 12,059 OK results were right.
In `direct-gray`, `init` took 1.1 s, steps took about 180 ms, and the 15% held. No payload entered a link that was out. One link of five was left late, after 404 ms (A9).
Two healthy ranks were fenced while the first rank was paused and another host was cut off, which looks like X1406.

## After the second round's last fixes

A fourth person ran the three checks once each, in 17 minutes, on a release build of `2fdf37d`, with seeds 763620 to 763622. Each promise's counts, and every failure, are below.
One bug was new, [X3801](bugs/X3801-ranks-that-restart-singly-never-start.md). X2903 did not show, and no payload entered a link that was out.

**A fault of the check, not yet mended.** The rule that an orderly exit leaves the others' messages alone blamed the one receive that is promised to fail after a replacement.
Rank 1 had been replaced 0.3 s earlier, and rank 0's first receive from it came while rank 2 was closed. And a trial that cannot start is judged by no rule, so the late returns of X3801 were counted by hand.

| | Command | Result |
|---|---|---|
| The check | [`audit/check/run --seed 763620`](../audit/check/README.md): 68 trials of 69, 1,242 faults | Broke B2, B3, B9, D10 and D22, in 63 judgements, of which D22's is the check's own mistake. One trial could not start. It caught all 48 planted lies |
| Unruly callers | `python audit/unruly.py --seed 763621`: 206 faults | Held |
| The first audit | `audit/run --seed 763622`: 33 trials | Broke the 200 ms, the name in an error and the limit on needless reroutes, in 12 judgements |

### Each promise

Judgements that broke, of all that were made. Most are of one call on one rank.

| Promise | The check | Unruly callers | The first audit |
|---|--:|--:|--:|
| B1: a result is exact | 0 of 136,828 | 0 of 82,503 | 0 of 186,894 |
| B1: a buffer is intact after an error | 0 of 10,050 | 0 of 29,295 | 0 of 8,544 |
| B1: it is not touched once its call has ended | 0 of 60,126 | | 0 of 7,906 |
| B2: never OK here and Failed there | 0 of 33,511 | 0 of 32,137 | 0 of 30,010 |
| B2: all are told the same step | 0 of 2,412 | 0 of 7,583 | 0 of 813 |
| B2: a call ends by its deadline | 0 of 202,121 | 0 of 100,225 | 0 of 226,312 |
| B2, D25: a join ends by its timeout | 0 of 9,241 | | |
| B2, D25: the same in the trial that could not start, counted by hand | **11** of 292 | | |
| B2, D12: only a rank that was struck is fenced | **5** of 501 | | 0 of 436 |
| B2: the first host's loss fences nobody (counted only when it does) | **10** | | |
| B3: a link is left in 200 ms, by switches | **4** of 30 | | 0 of 51 if it flaps |
| B3: by agents | **2** of 15 | | |
| B3: by hosts alone | **17** of 58 | | **5** of 120 if it flaps |
| B3: in the first audit's other trials, by switches or hosts | | | **1** of 37 |
| B3: no payload enters a link that all have left | 0 of 78 | | |
| B3, B6: steps then stay within 15% | 0 of 7 | | 0 of 10 |
| B4, B7, B8: no healthy link is left, in a trial | 0 of 21 | | **1** of 14 |
| B5: a switch stays within 32 KB | 0 of 1,610 | | 0 of 6,804 |
| B9: no step fails without a cause | **22** of 10,882 | 0 of 27,393 | 0 of 819 |
| B9: the job goes on once its faults are over | 0 of 390 | 0 of 30 | 0 of 380 |
| B9, D24: of competing shrinks one wins | 0 of 35 | | |
| D10: all are told the same cause | **2** of 2,412 | 0 of 7,583 | 0 of 813 |
| D16: an exit is told in 500 ms | 0 of 79 | | 0 of 214 |
| D21: the error names the culprit | 0 of 253 | | **5** of 732 |
| D22: a message comes whole, once and in order | 0 of 25,137 | 0 of 13,910 | 0 of 11,925 |
| D22: an orderly exit leaves the others' messages alone | **1** of 150 | | |
| D66: `train` leaves the weights of a run with no fault | 0 of 394 | | |

No other rule broke. A stall of the machine could explain 30 more failed calls and one more late link, which are not counted as broken.

### Every failure

Each was matched to its bug by its trial and its record. The start, the queued calls, the wrong link and the receive were also read call by call or verdict by verdict. [X2903](bugs/X2903-fenced-just-after-a-recovery.md) did not show.

| What happened | Trial | Times | Bug |
|---|---|--:|---|
| Eight ranks with 0.7 s for `init`, restarted one by one, did not start in 40 s. `init` took up to 1.93 s to fail | `tempest-skippers` | 1 job, and 11 late calls | [X3801](bugs/X3801-ranks-that-restart-singly-never-start.md), **new** |
| The second of two servers was fenced at the loss of the first, with the store | `two-servers-head` | 10 | [X1408](bugs/X1408-two-servers-lose-one-and-the-store.md) |
| The loss of two of the three deciders fenced healthy ranks | `two-of-five` | 5 | [X1406](bugs/X1406-the-loss-of-two-deciders-fences.md) |
| After a leaf's pause, two ranks queued five calls with a deadline of 1 s, which took about 160 ms each. The fifth met the margin and named a healthy rank, and the calls behind it failed until all had recovered | `fabric-unruly` | 22 | [K8](bugs/K8-a-straggler-in-the-margin.md) and [K30](bugs/K30-an-error-names-a-healthy-rank.md) |
| The two sides of a cut were told different causes | `fabric-chaos` | 2 | [X1405](bugs/X1405-two-causes-for-one-failure.md) |
| Beside a pause and a one-way cut, an error named a healthy rank | `direct-silences` | 1 | Perhaps [X5303](bugs/X5303-a-cut-in-a-recovery-names-a-healthy-rank.md), which was partly mended afterwards |
| Two steps that failed beside a NIC of 10 Mbit/s named nobody | `lone`, `lone-ordered` | 4 | [Limit 6](../docs/guarantees.md) |
| Among three hosts with a paused rank, a link flapped for 750 ms and stayed. The only other link of its rail that answered was left instead | `direct-flapping` | 5 and 1 | [X3502](bugs/X3502-a-lone-reflectors-loss.md) |
| Switches took up to 472 ms over loss in runs | `fabric-odd-loss` | 4 | [R3](bugs/R3-loss-in-runs.md) |
| Agents took 253 and 559 ms over a loss of large frames | `agent-large` | 2 | [X2201](bugs/X2201-a-loss-that-spares-probes.md) |
| Hosts took over 600 ms for the same | `direct-large` | 3 | [X3](bugs/X3-large-frames-and-hosts-alone.md) |
| Hosts took up to 800 ms or more in a job that never pauses, among links that all lose, and beside a tenant | `direct-nonstop`, `direct-noisy` | 10 | [A9](bugs/A9-hosts-alone-are-late.md) |
| Hosts took 231, 259, 377 and over 700 ms in a job that does pause | `direct-onsets`, `-held`, `-links` | 4 | A9 |
| Among three hosts, a link that lost 90% took 486 ms | `direct-three` | 1 | [X1001](bugs/X1001-a-link-that-loses-nearly-everything.md) |
| A receive failed while a third rank was closed. It was the one that [must fail](../docs/guarantees.md) before a replacement's first message, and every message then came in order | `post-closes` | 1 | None: the rule overlooks that promise |

## The third round of fixes

A fifth person ran the three checks on a release build of `04ee869`, on eight cores of their own while the other 24 were busy. No result was wrong, no outcome was split, no message was lost, and nothing hung. All that broke was known.

| Command | Result |
|---|---|
| `audit/check/run --seed 915274` | Broke B2, B3 and D10, in 47 judgements. 139,628 OK results and 25,360 messages were right, through 1,291 faults, and all 48 lies were caught. `agent-onsets` crashed by a fault of its own, and held once that was mended |
| `python audit/unruly.py --seed 915275` | Held. 92,458 OK results and 15,728 messages |
| `audit/run --seed 915276` | Broke the 200 ms in 5 judgements of `direct-flapping`, and the name in an error in 4 of `lone` and `lone-ordered`, as before. 191,867 OK calls |

Of the 47, 10 were [X1406](bugs/X1406-the-loss-of-two-deciders-fences.md), 5 [X1408](bugs/X1408-two-servers-lose-one-and-the-store.md) and 9 [X1405](bugs/X1405-two-causes-for-one-failure.md).
Links were left late 19 times by hosts alone, 3 times by agents and once by switches. Each was matched to its bug by its trial and its words.

**What the check gained.** [`variety/`](../audit/check/README.md#variety), of 15 trials, of which `groups-wide` came last, and `fabric-paused-leaves`, in which a paused leaf was left in 127 to 137 ms. The rule on orderly exits [is mended](changed-tests.md#the-allowances-for-a-long-gap-and-the-checks-own-changes).
In three runs of `post-closes` since, no receive that had to fail came while a third rank was closed, so only its lie has tried that exception.

| Run of the new trials | OK results | What broke |
|---|--:|---|
| Seed 5, on `04ee869`: eleven, as they were being written | 45,555 | Nothing |
| Seed 915274, on `04ee869`: all, and three others | 63,411 | 12 healthy ranks' calls were fenced by the loss of two deciders, among three servers and among four ranks (X1406). One call had two causes, of which one was told to a process that then died ([X4601](bugs/X4601-a-dead-process-takes-its-count-with-it.md)). `types-odd` stuck, as its rank never woke itself, which was the check's fault |
| Seed 915283, after the fixes of X2404 and X2405: all but Rust's, and two others | 74,122 | 7 calls were fenced by the loss of two servers of three (X1406). One step of `types-ordered` failed on its 8 ranks with no grave fault: it was the third of three queued calls of 6.4 MB, each about 0.3 s, with a deadline of 1 s. That is the trial's own load, which was left as it is |
| Seed 915284, on the same: Rust's, and those of shrinks | 9,885 | Nothing |
| Seeds 915290 to 915293, after the fix of X1406: `groups-wide` and `groups-shrink` | 39,236 | Nothing |
| Seed 915296, on the same: all but Rust's, and all of `recovery/` | 142,941 | 12 calls were fenced by the loss of two of three deciders among three or four servers, and 16 by X1408. One had two causes (X1405). [X4605](bugs/X4605-a-missed-resync-sets-the-count-back.md) was new. One barrier was called unlike because the client had recorded a type for it, which it no longer does |

None of those results was wrong, no outcome was split, and no message was lost or out of place. Every lie that was planted was caught.
On that later code the unruly callers held under their stricter rules (seed 915281), and so did six trials of the first audit (915282).

**The largest job.** 768 real ranks on eight cores lost a rank, and the store with all its files, and had summed again 1.1 s later. 1,024 and 2,048 were all told of the failure, and did not recover: [X4604](bugs/X4604-a-large-recovery-floods-its-cores.md), which has the sizes that recover since it was mended.
A campaign of 14,400 seeds found [X4603](bugs/X4603-a-pause-just-before-the-margin.md), and [reading the tests and documents](loose-ends.md) X4601 and X4602.

## After the third round's last fixes

The three checks ran once each on a release build of `10e6f8c`, with seeds 580953 to 580955, as [below](#the-three-checks-of-10e6f8c). Half an hour before, these ran on a release build of `bac0a6d`.

| What ran | Result |
|---|---|
| The repros of 141 mended bugs | 136 held, and none showed its bug. Those of A5, H7, O10, H14 and O6 cannot run on the mended code, and [have been replaced](changed-tests.md) |
| `recovery/`, seed 580101: 82,970 OK results, 711 faults | 4 calls were fenced by X1408. One had two causes, across a split that left one side without the store (X1405) |
| `variety/` but Rust's, seed 580102: 63,277 OK results, 387 faults | 13 calls were fenced in jobs of three servers. In those that were read, two of the servers had been struck at once (X1406) |

No result was wrong, no outcome was split, no message was lost, and all 34 lies were caught. One lie of the first audit [could be the truth](changed-tests.md#the-last-readers-own-changes-and-the-large-jobs-rig), and is mended.

### The three checks of `10e6f8c`

They had eight cores of a machine whose other 24 were busy. No result was wrong, no outcome was split, no message was lost, and no call hung.

| | Command | Result |
|---|---|---|
| The check | [`audit/check/run --seed 580953`](../audit/check/README.md): 84 trials, 1,707 faults | Broke B2, B3, B9 and D10, in 71 judgements. It caught all 60 planted lies |
| Unruly callers | `python audit/unruly.py --seed 580954`: 200 faults | Held |
| The first audit | `audit/run --seed 580955`: 33 trials | Broke the 200 ms and the name in an error, and one step failed with no grave fault, in 30 judgements. Three more were put down to stalls |

#### Each promise

Judgements that broke, of all that were made. Most are of one call on one rank.

| Promise | The check | Unruly callers | The first audit |
|---|--:|--:|--:|
| B1: a result is exact | 0 of 224,961 | 0 of 105,100 | 0 of 174,443 |
| B1: a buffer is intact after an error | 0 of 12,930 | 0 of 36,232 | 0 of 8,513 |
| B1: it is not touched once its call has ended | 0 of 68,103 |  | 0 of 6,315 |
| B1: a call is OK only once all have made it alike | 0 of 212,866 | 0 of 105,100 | 0 of 25,342 |
| B2: never OK here and Failed there | 0 of 56,362 | 0 of 40,053 | 0 of 26,151 |
| B2: all are told the same step | 0 of 3,376 | 0 of 9,416 | 0 of 806 |
| B2: a call ends by its deadline | 0 of 332,440 | 0 of 126,583 | 0 of 192,926 |
| B2, D25: a join ends by its timeout | 0 of 12,251 |  |  |
| B2, D12: only a rank that was struck is fenced | 0 of 658 |  | 0 of 449 |
| B2: the first host's loss fences nobody (counted only when it does) | **18** |  |  |
| B3: a link is left in 200 ms, by switches | **1** of 33 |  |  |
| B3: by agents | **3** of 15 |  |  |
| B3: by hosts alone | **11** of 58 |  |  |
| B3: in the first audit, by switches or hosts |  |  | **3** of 37 |
| B3: there, a link that flaps is left and kept out |  |  | **23** of 171 |
| B3: no payload enters a link that all have left | 0 of 88 |  |  |
| B3, B6: steps then stay within 15% | **1** of 7 |  | 0 of 10 |
| B4, B7, B8: no healthy link is left, in a trial | 0 of 22 |  | 0 of 14 |
| B5: a switch stays within 32 KB | 0 of 1,794 |  | 0 of 6,740 |
| B9: no step fails without a cause | **32** of 15,765 | 0 of 34,399 | **1** of 822 |
| B9: the job goes on once its faults are over | 0 of 521 | 0 of 30 | 0 of 380 |
| B9, D24: of competing shrinks one wins | 0 of 73 |  |  |
| D10: all are told the same cause | **5** of 3,376 | 0 of 9,416 | 0 of 806 |
| D16: an exit is told in 500 ms | 0 of 84 |  | 0 of 214 |
| D21: the error names the culprit | 0 of 242 |  | **3** of 729 |
| D22: a message comes whole, once and in order | 0 of 43,787 | 0 of 17,637 | 0 of 7,053 |
| D66: `train` leaves the weights of a run with no fault | 0 of 399 |  |  |

No other rule broke. A stall of the machine could explain 54 more failed calls and one more late link in the check, which are not counted as broken.

#### Every failure

Each was matched to its bug by its trial and its record. The check's failed steps, two causes and slow steps were also read call by call.

| What happened | Trial | Times | Bug |
|---|---|--:|---|
| The second of two servers was fenced at the loss of the first, with the store | `two-servers-head` | 18 | [X1408](bugs/X1408-two-servers-lose-one-and-the-store.md) |
| Twice, beside a dead link, eight ranks queued three calls of 6.4 MB with a deadline of 1 s. Each takes 0.3 s with no fault, and the last two met the margin | `types-ordered` | 32 | [K8](bugs/K8-a-straggler-in-the-margin.md), by the trial's own load |
| The two sides of a split, of which one had the store, were told different causes | `fabric-unruly` | 4 | [X1405](bugs/X1405-two-causes-for-one-failure.md) |
| A call failed on a process that then died, and failed again, for another cause, on its partner | `groups-tempest` | 1 | [X4601](bugs/X4601-a-dead-process-takes-its-count-with-it.md) |
| With one link in eight dead, hosts' steps took 1.32 times as long | `direct-gray` | 1 | [X5801](bugs/X5801-a-dead-link-cost-real-ranks-a-third.md), **new** |
| Switches took 265 ms over loss in runs | `fabric-odd-loss` | 1 | [R3](bugs/R3-loss-in-runs.md) |
| Agents took 232 to 296 ms over a loss of large frames | `agent-large` | 3 | [X2201](bugs/X2201-a-loss-that-spares-probes.md) |
| Hosts took 337 and over 600 ms for the same | `direct-large` | 2 | [X3](bugs/X3-large-frames-and-hosts-alone.md) |
| Hosts took 339 and 529 ms among links that all lose, and over 800 ms beside a tenant | `direct-noisy` | 5 | [A9](bugs/A9-hosts-alone-are-late.md) |
| Hosts took 250, 278 and 412 ms in an ordinary job, and 258 ms over a dead link beside a paused rank | `direct-onsets`, `-held`, `-paused` | 4 | A9 |
| With switches, a step failed beside a flapping link and a paused rank | `flapping` | 1 | [X5802](bugs/X5802-a-step-fails-beside-a-flapping-link.md), **new** |
| A flapping link was left late, or not at all. Only eight of these were read: one by switches, and seven by hosts | `flapping`, `direct-flapping`, `-4` | 23 | X5802 and A9 |
| Hosts took 212, 215 and 398 ms over an idle link | `direct-watched`, `-waking` | 3 | A9 |
| Steps that failed beside a NIC of 10 Mbit/s named nobody | `lone` | 3 | [Limit 6](../docs/guarantees.md) |

## The fourth round of fixes

| Release build of | What ran | Result |
|---|---|---|
| `dc44c44` | `audit/check/run --seed 660601`, but for Rust's trial: 161,348 OK results, 30,663 messages, 1,698 faults | Broke B2, B3 and D10, in 40 judgements. 60 lies of 61 were caught |
| `a7122dd` | `recovery/` and `variety/`, seed 770601: 115,861 OK results, 30,543 messages, 1,137 faults | Broke B2, D10 and D22, in 8 judgements. 33 lies of 35 were caught |
| `a7122dd` | 140 repros of mended bugs | 139 held. That of [A8](bugs/A8-a-deaf-link-among-three-hosts.md), which is the trial `direct-three`, had one link of four left late. Its record was not kept, so it is only inferred to be [X1001](bugs/X1001-a-link-that-loses-nearly-everything.md) |

In neither run was a result wrong or an outcome split, and nothing hung.

**On `dc44c44`,** 9 calls of `types-direct` were fenced, the first while one server was paused and another cut off ([X1406](bugs/X1406-the-loss-of-two-deciders-fences.md)). Ten had two causes: eight in two trials with splits ([X1405](bugs/X1405-two-causes-for-one-failure.md)), one among competing shrinks, and one beside a kill (perhaps [X4601](bugs/X4601-a-dead-process-takes-its-count-with-it.md)).
Links were left late 17 times by hosts alone (A9, X3 and X1001), 3 times by agents (X2201) and once by switches (R3). These matches are inferred from each trial's first finding.

**On `a7122dd`,** 4 calls were fenced by [X1408](bugs/X1408-two-servers-lose-one-and-the-store.md), and 3 had two causes across a split (X1405).
One stream passed to a replacement's messages with no error between. That was new, [X7701](bugs/X7701-an-error-on-another-tag-hides-a-streams-end.md), and is mended.

**Faults of the check.** Both runs missed the lie `every_receive_from_anyone_says_that_a_rank_restarted`, and the rule has since been made stricter (`6461f46`).
The second also missed `a_receive_from_anyone_drops_a_message`, which fell on the last message that a process got on its stream, where nothing later can show a gap. That lie is not mended.

**On `55962ea`,** that round's last code but for `train`, `audit/check/run --seed 770602` broke B2, B3 and D10 in 38 judgements, with 161,417 right results through 1,759 faults.
Fifteen were fences ([X1406](bugs/X1406-the-loss-of-two-deciders-fences.md), [X1408](bugs/X1408-two-servers-lose-one-and-the-store.md)), 3 were two causes across a split (X1405), and 20 were late links: 15 by hosts alone, 3 by agents and 2 by switches.
It crashed on one of its own lies ([X7702](bugs/X7702-the-check-crashes-on-its-own-lie.md)); judged again, the same 38 broke, and all 62 lies were caught. The unruly callers held (seed 770603), and so did PyTorch's three trials on `2e504c2` (770604).

## The last set of fixes

**Before them, on `1ed237b`,** `audit/check/run --seed 880601` broke B2, B3, B9 and D10 in 57 judgements, with 169,591 right results through 1,685 faults, and no split outcome or lost message. Rust's trial was run apart, and held.
Eleven were fences (X1406, X1408), 17 were late links, and 2 were two causes across a split. The other 27 were B9's: 24 in `types-ordered`, where those that were printed are large calls beside a dead link, and 3 in `direct-unruly`, beside a short pause.

Its records were not kept, so the causes of those 27 are only inferred. On `f4703a2`, `types-ordered` broke B9 in two runs of three, and `direct-unruly` in none, though `direct-skippers` once failed beside a short pause.
In each of those records, calls had been queued behind others and met the deadline's margin ([K8](bugs/K8-a-straggler-in-the-margin.md)), and no long stall of the machine was seen.
The two trials also ran once more there with seed 880601, to get a record of the failure. Both held, which clears nothing, since a seed does not fix the timing.

**A fault of the check, not yet mended.** The rule that a call ends as OK, Failed or Fenced also blames a `close` that truly says that a message may be lost, which it does more often since [X9205](bugs/X9205-flush-forgets-a-lost-message.md) was mended.

[The runs on `f4703a2`](#the-audit-of-f4703a2) follow.

The long tests were run by the developers:

| Test | Commit | Result |
|---|---|---|
| The campaign, 104,000 new seeds in eight families | `55adfd9` | No wrong sum or split outcome. 864 missed the 200 ms, 68 of the 12,000 direct seeds left a healthy link, and two are [X17](bugs/X17-two-rare-misjudgements.md) |
| The 15 planted bugs | `55adfd9` | All were caught |
| The 12 long model checks | `f4703a2` | Passed |
| The 19 fuzzers, a minute each | `f4703a2` | Found nothing |
| The frameworks' 16 tests, and the Python tests with PyTorch 2.8 | `f4703a2` | Passed |

The engine changed in one line between those two commits, for [X9901](bugs/X9901-a-replacement-waits-for-its-own-reply.md).

## The audit of `f4703a2`

**Commit `f4703a2`, a release build. No result was wrong, no call was OK on one rank and Failed on another, no message was lost without an error, and no call hung.
But it did not pass:** links were left late, healthy ranks were fenced when two servers were struck at once or the first of two was lost, steps failed beside a dead link or a short pause, ranks were told different causes, and one starved call was late.

Someone who wrote none of the code recorded what every rank sent and got back while nodes failed under load, and checked the record against [each promise](../audit/promises.md).
Every node was its own process. Each run had eight cores of a busy machine, and ran once, on a new seed, with no fault, limit or rule changed. Every planted lie was caught.

| | Command | Result |
|---|---|---|
| The check | [`audit/check/run --seed 990601`](../audit/check/README.md): 84 trials, 1,683 faults | Broke B2, B3, B9 and D10, in 52 judgements |
| | `--seed 990602`: 84 trials, 1,665 faults | The same four, in 25 |
| | `--seed 990603`: 84 trials, 1,678 faults | The same four, in 64 |
| Unruly callers | `python audit/unruly.py --seed 990605`: 205 faults | Held |
| The first audit | `audit/run --seed 990604`: 33 trials | Broke the 200 ms and the name in an error, in 22 judgements |
| The repros | 159, of the bugs that the review of `5ce9171` found | 148 held, 6 showed their bug, and 5 can no longer run |

### Each promise

Judgements that broke, of all that were made. Most are of one call on one rank. The check's three runs are added up.

| Promise | The check | Unruly callers | The first audit |
|---|--:|--:|--:|
| B1: a result is exact | 0 of 507,432 | 0 of 58,337 | 0 of 157,488 |
| B1: a buffer is intact after an error | 0 of 35,574 | 0 of 19,999 | 0 of 9,027 |
| B1: it is not touched once its call has ended | 0 of 162,553 |  | 0 of 7,010 |
| B1: a call is OK only once all have made it alike | 0 of 481,893 | 0 of 58,337 | 0 of 22,972 |
| B2: never OK here and Failed there | 0 of 129,696 | 0 of 22,832 | 0 of 23,843 |
| B2: all are told the same step | 0 of 9,126 | 0 of 5,322 | 0 of 871 |
| B2: a call ends by its deadline | **1** of 738,679 | 0 of 70,144 | 0 of 162,128 |
| B2, D25: a join ends by its timeout | 0 of 34,406 |  |  |
| B2, D12: only a rank that was struck is fenced | **17** of 2,109 |  | 0 of 570 |
| B2: the first host's loss fences nobody (counted only when it does) | **13** |  |  |
| B2: a call ends as OK, Failed or Fenced (counted only when it does not) | **2** |  |  |
| B3: a link is left in 200 ms, by switches | **3** of 99 |  |  |
| B3: by agents | **9** of 45 |  |  |
| B3: by hosts alone | **32** of 174 |  |  |
| B3: in the first audit, by switches or hosts |  |  | **6** of 37 |
| B3: there, a link that flaps is left and kept out |  |  | **13** of 171 |
| B3: no payload enters a link that all have left | 0 of 253 |  |  |
| B3, B6: steps then stay within 15%, with switches | 0 of 15 |  | 0 of 10 |
| B4, B7, B8: no healthy link is left, in a trial | 0 of 66 |  | 0 of 14 |
| B5: a switch stays within 32 KB | 0 of 5,420 |  | 0 of 6,871 |
| B8: a mended link returns by itself | 0 of 288 |  |  |
| B9: no step fails without a cause | **51** of 42,562 | 0 of 17,392 | 0 of 876 |
| B9: the job goes on once its faults are over | 0 of 1,563 | 0 of 30 | 0 of 380 |
| B9, D24: of competing shrinks one wins | 0 of 209 |  |  |
| D10: all are told the same cause | **13** of 9,126 | 0 of 5,322 | 0 of 871 |
| D16: an exit is told in 500 ms | 0 of 211 |  | 0 of 219 |
| D21: the error names the culprit | 0 of 713 |  | **3** of 800 |
| D22: a message comes whole, once and in order | 0 of 87,644 | 0 of 9,862 | 0 of 7,198 |
| D22, D23: a replacement's first message comes after an error | 0 of 664 |  |  |
| D66: `train` leaves the weights of a run with no fault | 0 of 910 |  |  |

No other rule broke. Not counted as broken are 162 failed calls of the trial `starved`, which allows them, and what a stall of the machine could explain: nine late links, and one of the first audit's ratios, of 1.154.
All six of the check's measures of the 15% by hosts alone were unsure, so it says nothing of that.

### Every failure

Each was matched to its bug by its trial, its fault and its record. None was traced inside the library, so **every cause is only inferred,** except that of `close`, which the record shows. The check's times are by seed.

| What happened | Trial | Times | Bug |
|---|---|--:|---|
| Two servers of three or four were struck in the same call, by a cut and by a pause, a kill or another cut. Healthy ranks were fenced. That the lost ranks were deciders is inferred | `groups-grid`, `types-libfabric`, `etcd-chaos` | 13, 0, 4 | [X1406](bugs/X1406-the-loss-of-two-deciders-fences.md) |
| The second of two servers was fenced at the loss of the first, with the store | `two-servers-head` | 0, 4, 9 | [X1408](bugs/X1408-two-servers-lose-one-and-the-store.md) |
| On one core with 24 busy loops, a call with a deadline of 5 s returned the right sum after 6.8 s. That rank's waits for the core were not recorded | `starved` | 0, 0, 1 | [H2](bugs/H2-a-starved-rank-returns-late.md) |
| Three times, beside a dead link, ranks queued two or three large calls with a deadline of 1 s, and some met the margin. Once it was all three, and once the error named a healthy rank. One such call alone took 0.15 to 0.35 s. No long stall of the machine was seen; how much was the load, and how much the leaving of the link, is not known | `types-ordered` | 0, 4, 32 | [K8](bugs/K8-a-straggler-in-the-margin.md), [K30](bugs/K30-an-error-names-a-healthy-rank.md) |
| Two ranks queued four calls with a deadline of 1 s, and one was paused for 0.3 s. A third, which made them one by one, came to the last 0.68 s after them. It failed, as did those behind it until all had recovered | `direct-skippers` | 15, 0, 0 | K8 |
| `close` raised that a message may be lost. That was true: each time, three had been sent just as their receiver exited. [The documents promise this error](../docs/guarantees.md#messages), but the check's rule does not allow for it. **It is new in the check,** and the rule was left as it is | `post-closes`, `-tempest` | 0, 2, 0 | The cost of [X9205](bugs/X9205-flush-forgets-a-lost-message.md)'s fix |
| The two sides of a split were told different causes | `fabric-unruly`, `-chaos`, `shrinks-forgotten` | 3, 4, 5 | [X1405](bugs/X1405-two-causes-for-one-failure.md) |
| A call failed on a process that then died, and for another cause on a rank that had been paused | `groups-tempest` | 1, 0, 0 | [X4601](bugs/X4601-a-dead-process-takes-its-count-with-it.md) |
| Switches took 231, 290 and 662 ms over loss in runs | `fabric-odd-loss` | 1, 2, 0 | [R3](bugs/R3-loss-in-runs.md) |
| Agents took 377 to 571 ms over a loss of large frames, and three times over 600 | `agent-large` | 3, 3, 3 | [X2201](bugs/X2201-a-loss-that-spares-probes.md) |
| Hosts took 207 to 558 ms for the same, and four times over 600 | `direct-large` | 4, 2, 1 | [X3](bugs/X3-large-frames-and-hosts-alone.md) |
| Among three hosts, a link that lost 90% took 244 ms | `direct-three` | 1, 0, 0 | [X1001](bugs/X1001-a-link-that-loses-nearly-everything.md) |
| Hosts took 226 and 360 ms among links that all lose, and eight times over 800 ms beside a tenant | `direct-noisy` | 4, 3, 3 | [A9](bugs/A9-hosts-alone-are-late.md) |
| Hosts took 224 to 442 ms in a job that never pauses | `direct-nonstop` | 2, 0, 2 | A9 |
| Hosts took 210 to 572 ms in an ordinary job, and 260 ms over a dead link beside a paused rank | `direct-gray`, `-held`, `-onsets`, `-paused` | 5, 1, 4 | A9 |
| In the first audit, hosts took 216 to 638 ms over an idle link, and up to 322 ms over one that flaps | `direct-watched`, `-waking`, `-flapping`, `-flapping-4` | 6 and 13 | A9 |
| There too, a step that failed beside a NIC of 10 Mbit/s named nobody | `lone` | 3 | [Limit 6](../docs/guarantees.md) |

Five of the repros that showed their bug are of open ones: K8, A9, A11 (which is R3), [R8](bugs/R8-ordered-ring.md) and [R10](bugs/R10-large-frames-beside-a-tenant.md). The sixth is that of [A8](bugs/A8-a-deaf-link-among-three-hosts.md), which is mended: one link of four was left late, as before.
Its record was not kept, so it is only inferred to be X1001.

### Not run on this commit

- The check's trial of the Rust library, `rust-tempest`, whose binding was not built. A developer ran it afterwards on the same Rust, with seed 990607, and it held: 801 results through 49 faults.
- The repros of A5, H7, H14, O6 and O10, which cannot run on the mended code and [have been replaced](changed-tests.md); those of U5, U6, U8, M3 and M5, which are patches; and those of the bugs found since.
- More than 48 ranks or one machine; B4 for an hour; GPUs and NCCL; the frameworks, but for their repros; libfabric's links; and [the other promises that the check lists](../audit/check/README.md#what-it-does-not-cover).

`train` was changed after this commit. Only the three trials of PyTorch ran again, with the Python files of `a5037d8` on the same build and seed 990606, and held: 1,326 results and 244 checks of the weights, through 58 faults.
They do not try the scripts for which `train` is [known to end with other weights](../docs/known-issues.md).

## After the refusals of restarted scripts

**On `9330106d`,** a release build, `audit/check/run --seed 1010801` ran 84 of its 85 trials on seven shared cores, through 1,693 faults. From its ninth minute the hypervisor took 40 to 50% of the machine's time, and `torch-trains` did not start within its 40 s.
No result of 78,223 was wrong, no outcome was split, no message was lost and no call hung. All 59 lies were caught. It broke B2, B3, B9 and D10 in 178 judgements:

| What | Times | Bug |
|---|--:|---|
| A step failed with no grave fault | 132 | [Z1001](bugs/Z1001-a-halved-deadline-blames-a-healthy-rank.md), which was traced in these records |
| A link was left late by hosts | 19 | A9 (14), X3 (4), X1001 (1) |
| The same by switches, and by agents | 4, 2 | R3, X2201 |
| Two causes across a split | 12 | X1405 |
| Healthy ranks were fenced | 9 | X1408 (8), X1406 (1) |

`direct-nonstop` left 7 links of 10 late, where the last audit had 0 to 2. That looked like a regression. But run in turn three times on the same busy machine, `c8ec037e` was late in 24 of 30 and this commit in 26.
`fabric-odd-loss` was late in 4 of 5, where the last audit had 0 to 2. It was not compared.

The list of known issues, `audit/check/known.py`, was written from these records and the last audit's. Two wrong rules were replaced then:

| The rule | What it is now |
|---|---|
| Any error of `close` was a finding, though `close` must raise if a message may be lost | That one error needs a message to the rank that it names, which was on its way as that rank left or one of the two was struck. Any other error is still a finding |
| A stream that had timed out gave nothing until a resync, though a replacement begins a new one | A message is exempt only if its sender joined after the receive that timed out had begun. Its predecessor's stream stays broken |

The check then gained the rule that a replacement's first message comes after a resync. On these records it finds [Z1201](bugs/Z1201-a-restarted-stage-takes-later-messages.md), which the documents of that commit still allowed.

## Workers, trees and whole steps

The audit before these runs was of `0bf9de3f`, with seed 1010802: 98 trials and 2,053 faults. None of 64,505 results was wrong. Known issues explained 38 findings, and 113 were new, of which 100 were steps that failed on overloaded cores.

All these runs shared a machine of 32 cores whose load was 50 to 150.

| Commit | Seed | What ran | What broke |
|---|---|---|---|
| `9af1d7ac` | 230117 | The older trials of two cores, but for `rust-tempest`. `fabric-unruly` and `torch-trains` did not start | No result, outcome or message. 1,073 new findings and 290 known. About 1,000 were steps that failed for want of a core, and four jobs did not go on in 25 s. There were also 12 pairs of causes, 16 wrong names, 17 healthy ranks fenced and 11 late returns. Four processes that met an empty store and no survivor said that they were no replacements |
| The same | 230117 to 230120 | `steps-*`, `trees-*` and `workers-*`, as they were being written | [Z2302](bugs/Z2302-two-causes-with-no-cut.md), [Z2303](bugs/Z2303-a-slow-thread-never-gets-its-workers.md) and Z2301. Two short waits and a join were up to 101 ms late. `trees-store` once did not start, and three jobs did not go on |
| `3fa22c5a` | 230941 | 89 of 112 trials | None of 134,733 results, and no outcome or message. 60 findings were known and 361 new: 317 in `rust-tempest`, 33 steps that ran out of time in `types-ordered` and `fabric-unruly`, ten fences like X1406, and one `Superseded`. One lie of 132 was missed |

The last run left out `fabric-gray`, `-ring`, `-short`, `-storm`, `-paused-leaves`, `-odd-loss` and `-congestion`; `direct-paused`, `-held`, `-watched`, `-shallow` and `-skippers`; `agent-large` and `-congestion`;
`etcd-chaos`, `held-out`, `hasty-peer`, `starved`, `run-launchers`, `run-tempest`, `types-fabric`, `types-libfabric` and `groups-etcd`.

**Jobs that did not go on.** In `tempest-trainers`, `steps-tempest`, `steps-documented` and `trees-groups`, Python took about as long to start as the join's timeout, so replacements timed out in turn. No timeout was changed, and all four held in the last run.
`groups-wide`, `groups-etcd` and `types-fabric` were not traced. Only the first ran again, and held.

**Two controls.**

- With `GRAYWIRE_RETRY_IN_PLACE=true`, which is false of them, `steps-repeated` and `-skipped` got 439 wrong values of 3,575. So those trials do find the fault that the default prevents.
- The first tap said that workers carried payload in 181 samples of 182. It said so with `GRAYWIRE_WORKERS=1` too, since it counted other hosts' ports. The mended tap gave 0 of 28 there, and showed that workers seldom begin between busy namespaces. Hence the trials on loopback.

**Other mistakes in the new trials,** mended before the last run: every rank was taken for a gateway; failures that only follow from an earlier error were counted as needless; and `workers-default` could end while a rank was reading a finished call's buffer, which looked like a late call.

**Large frames.** `direct-large` looked worse than in the audit before, so it ran in turn on both commits, three times on each of two seeds. Of 24 onsets, `9af1d7ac` was late for 21 and had not left 9 after 600 ms. `3fa22c5a` was late for 23, and had not left 11.
That shows neither a regression nor a gain from the probes that payload directs.

**`rust-tempest` ran twice with seed 230941.** The binding is a workspace of its own, so its development profile is not optimised. That build gave 317 findings, and the release build none.

## Views, early results and one detector

These were release builds, on a machine of 32 cores whose load was 50 to 85.

| Code | Seed | What ran | What broke anew |
|---|---|---|---|
| Views and early results, just before they were merged | 330217 | The trials of those, of workers, types, groups, scripts and whole steps | No result, outcome or message. Z2303 in `workers-default`, since mended; [Z3302](bugs/Z3302-crowded-ranks-blame-the-network.md); [Z3303](bugs/Z3303-a-heavy-loss-both-ways-is-sometimes-late.md); [Z3304](bugs/Z3304-a-stubborn-caller-outlasts-the-check.md); and a wait that was 109 ms late on full cores |
| `f180a3c6` | 330859 | All 124 trials, with 2,847 faults | None of 255,657 results. 39 findings were known and 53 new: 48 steps that ran out of time on crowded cores, four links that agents left in 201 to 258 ms, and one late wait. All 100 lies were caught |
| The same | 330859 | The first audit's `lone` and `lone-ordered` | Four errors of 186 named nobody, as on older code. All 1,325 buffers were left alone |
| `92cf1b34` | 330978 | The trials of views, shrinks, heirs, two servers, scripts and disks | [Z3305](bugs/Z3305-a-stale-shrink-is-told-ok.md), once |

The trials of views, loans and machines were written on seeds 330101 to 330103. A script beside them found [Z3301](bugs/Z3301-close-returns-before-an-input-is-restored.md) in two closes of three, and in none of six once it was mended.
Four forms of `loans-closes` all passed on the faulty code. In the first three the call ended while `close` lingered.

**Is the new code slower to leave a link?** Two trials ran in turn on both commits, three times each. Neither shows that it is.

| Onsets over 200 ms | `cdda146d` | `f180a3c6` |
|---|--:|--:|
| `agent-onsets`, of 33 | 5 | 1 |
| `direct-nonstop`, of 30 | 15 | 17 |

**The fix of Z3401 was read for safety.** The danger would be a replacement of a rank outside that runs alone in a lost view, unknown to the survivor. A script could not reach that state, since such a process may not shrink until the ranks outside know of it.

**The last run's loose ends.** Its records were not kept, so these are inferred.

- The steps that ran out of time in `types-ordered` came again. The check now records the ranks' waits for a core, which were over half of each deadline. Its sentinels sleep, and so are served first and see little of that. `fabric-unruly` held.
- The lie that was missed could be planted in a call that had begun before the wait timed out, which no rule forbids to fail. It is now planted in a later one.
- `groups-etcd` and `types-fabric` held in every run, so their stalls were not traced. Z3304 is one way in which a trial of whole steps stalls.

The first audit has since [moved into the check](one-check.md).

## The stale shrink's fix, in other orders

The trials `orders-*` were written to try the fix of [Z3305](bugs/Z3305-a-stale-shrink-is-told-ok.md). Their first form drew every move blindly, and missed the bug on the faulty code in 9 runs of 9.
They now follow who the members are, and often shrink away the rank that has just been cut off.

| Code | Seeds | Trials with a stale OK |
|---|---|--:|
| `973f5d79`, before the fix | 420003 to 420005 | 7 of 9, with 20 in all |
| `961441d0` | 420003 to 420014 | 0 of 36 |

Scripts tried 24 more orders, in the job and in a subgroup. The stale rank had missed the commit of a shrink, a resync or a recovery, had been interrupted, had recovered within a blocking call, had dropped its communicator, or was a replacement. Each got a timeout.

The older trials of shrinks then ran on `961441d0`, with seed 420015. No shrink was wrong. They found [Z4201](bugs/Z4201-one-launch-that-runs-twice.md), and one join that was 56 ms late.

## Three seeds on `ab0b4a47`

**No result was wrong, no call was OK on one rank and Failed on another, no message or snapshot was lost, and no call hung.
But the check did not pass.** Known issues explain 131 of its findings, and 283 are new. Those are needless failures and fences, lateness, and errors that name nobody. It does not try most of the callers and launchers behind the [known wrong answers](../docs/known-issues.md).

A checker that wrote none of the code recorded what every rank sent and got back while nodes failed under load, and judged the record against [each promise](../audit/promises.md).
[`audit/check/run`](../audit/check/README.md) ran 151 trials on each of the seeds 440211, 440322 and 440433, on a release build, with 10,839 faults and every node its own process.
Each run had eight cores of a busy virtual machine for 32 minutes, and other work ran on them at times. That makes the timing weak evidence, and does not affect the rest.

### Each promise

Most judgements are of one call on one rank. A miss is *unsure* if a stall of the machine could explain it.

| Promise | Judged | New | Known | Unsure |
|---|--:|--:|--:|--:|
| B1: a result is exact | 931,828 | 0 | 0 | 0 |
| B1: a buffer is intact after an error, and untouched once its call has ended | 336,035 | 0 | 0 | 0 |
| B2: never OK here and Failed there | 276,804 | 0 | 0 | 0 |
| B2: a call ends by its deadline | 1,475,054 | **5** | 0 | 4 |
| B2: only a rank that was struck is fenced | 4,943 | **3** | 16 | 3 |
| B3: a link is left in 200 ms, by switches | 111 | **2** | 5 | 0 |
| B3: by agents | 45 | 0 | 8 | 0 |
| B3: by hosts alone | 771 | **8** | 47 | 3 |
| B3: steps then stay within 15% | 21 | **1** | 0 | 20 |
| B4: no healthy link is left, in a trial | 99 | 0 | 0 | 0 |
| B5: a switch stays within 32 KB | 9,279 | 0 | 0 | 0 |
| B9: no step fails without a cause | 84,982 | **255** | 45 | 242 |
| B9: the job goes on once its faults are over | 3,132 | 0 | 0 | 0 |
| D10: all are told the same cause | 28,127 | 0 | 10 | 0 |
| D21: the error names a rank that was struck | 1,175 | **9** | 0 | 0 |
| D22: a message comes once and in order | 96,206 | 0 | 0 | 0 |
| D24: only one shrink wins, and no stale one | 935 | 0 | 0 | 0 |
| D66, D77: `train` and a restarted script have the right weights | 53,677 | 0 | 0 | 0 |

### The new findings

[KN27](bugs/KN27-steps-fail-with-no-grave-fault.md) traces the kinds that are not about links. None was added to the check's list of known issues.

| What the record shows | Trials | Times |
|---|---|--:|
| Calls failed in trials whose cores stalled for 3 to 9 s in all | `fabric-chaos`, `-unruly`, `direct-unruly`, on one seed | 163 |
| Calls failed beside a lossy or dead link, and a healthy rank was blamed. In each trial's first case, a thread had waited half a deadline or more for one of the trial's two cores | `types-ordered` on every seed, `post-chaos` | 92 |
| Calls ended 54 to 345 ms late | `fabric-chaos`, `waits-skippers` | 5 |
| A healthy rank was fenced when the first server could not send; another, when its only peer had an error elsewhere. The machine was quiet ([Z4202](bugs/Z4202-two-needless-fences.md)) | `names-fabric`, `steps-skipped` | 3 |
| A link was left late; twice, not in 600 ms | `direct-paused`, `-noisy` and four others | 10 |
| Short steps took 1.39 times as long beside a lossy link, while the machine stalled | `fabric-short` | 1 |
| A step that failed beside a NIC of 10 Mbit/s named nobody, as [limit 6](../docs/guarantees.md) allows | `lent-lone`, `-ordered` | 9 |

The judge caught 358 of 360 lies that were planted in these records. One miss, of a needless fence, was not traced. The other lie changed nothing, since it gave a repeated step its own weights.

Some trials were first judged by [looser limits](one-check.md#what-differs). Their records were judged again by the strict ones, with the same findings. `heirs-default` ran apart on the three seeds, and held.

**Later changes.** `f99f6dfc` changes when workers start, and `train`'s search for patches. Twelve trials of those parts ran on it, with seed 440544, and found only three more errors that named nobody. Nothing later was checked.

### By seed

They ran side by side, and the project's tests ran on the same cores for their last ten minutes.

| Seed | New | Known | Lies that were missed |
|---|--:|--:|---|
| 440211 | 64 | 36 | None of 121 |
| 440322 | 18 | 29 | `a_step_leaves_the_weights_of_the_last`, of 122 |
| 440433 | 201 | 66 | `a_healthy_rank_is_fenced`, of 117 |

Those stricter limits [were committed only later](bugs/BU45-the-check-was-loosened.md).

## With the stricter limits, on f1905124

The whole check ran once, with seed 630002, on a dev build. Its twelve cores were shared with other work, at a load of 30 to 70 on 32. `rust-tempest` was left out, and two trials of congestion did not start, since their ranks came over a join timeout apart. Each of those two held in another run.

Of 1,615,043 judgements, none found a wrong result, a split outcome or a lost message. All 121 planted lies were caught. There were 121 new findings:

| Finding | Times | |
|---|--:|---|
| A needless failure | 49 | In 18, a thread had waited about a whole deadline for a core. The others were not all read |
| A late call or join | 47 | Those that were read were 10 to 69 ms late |
| A late link | 10 | |
| A healthy rank was fenced | 3 | Most of the other ranks were struck (X1406), in trials that its entry does not name |
| Two causes, or no name | 5 | |
| The job did not go on | 2 | One stall, in `groups-etcd`: after all of etcd came back with an old disk, no replacement could join |
| A step was asked for with no cause | 2 | In `views-groups`, just after a subgroup's shrink. Not traced |
| A spare was 90 ms late, and workers carried nothing | 2 | |

The long tests on that code or a little later:

| Test | Result |
|---|---|
| 28 fuzz targets, 60 s each | Nothing |
| 30,000 forgetful seeds | No wrong sum or split outcome. Ten gave two causes, three a wrong name, and one a needless fence |
| 20 tests of frameworks and Slurm | 18 passed. torchtitan could not be imported, for want of `httpx` |
| The Python suite on PyTorch 2.8 and Python 3.10 | 1,151 passed. One failed, since another test had deleted an option of Inductor's |
| The same on the newest PyTorch and Python 3.13.0 | Every recovery of `train` failed (PK2), and the run was stopped. Once that was mended, 361 tests of exits, examples, the launcher and `train` passed, and one failed as it then did on 3.11 |

### Those findings, read again

The records had been kept. The check keeps the words of only twelve findings for each rule and trial, so the rest were counted and not read. None is a new bug but the stall.

| Finding | What the record shows |
|---|---|
| 18 failures in `rooted-six`, 16 in `groups-grid` | A thread had waited 0.7 to 1.0 deadlines for a core. Load ([KN27](bugs/KN27-steps-fail-with-no-grave-fault.md)) |
| 15 failures in `fabric-unruly` | One failure. Calls committed every 120 ms throughout the dead link. One caller had started this one 0.73 s before the others, who were thus stragglers in the margin ([K8](bugs/K8-a-straggler-in-the-margin.md)) |
| Late calls and joins | By 10 to 91 ms. Probably waits for a core ([KN25](bugs/KN25-calls-end-a-little-late.md)); not traced one by one |
| Late links | Most are of hosts alone, or of 0.5%, as in [A9](bugs/A9-hosts-alone-are-late.md) and [X1001](bugs/X1001-a-link-that-loses-nearly-everything.md). Switches took 234 and 241 ms once each, and agents 353. Not traced |
| 3 fences | Most of the other ranks were struck ([X1406](bugs/X1406-the-loss-of-two-deciders-fences.md)) |
| 3 with two causes | 72 starved ranks, which also failed steps with no fault ([BU32](bugs/BU32-starved-ranks-name-a-healthy-one.md)). One had no fault beside it. Not traced further |
| 2 with no name | A NIC of 10 Mbit/s ([KN31](bugs/KN31-a-very-slow-nic-is-not-named.md)) |
| The stall | [CE3](bugs/CE3-a-damaged-entry-stops-a-client-for-good.md), since mended |
| A step was asked for | It fits [CK3](bugs/CK3-a-lost-place-stops-other-communicators.md), which is intended |
| The late spare, and the idle workers | Not traced |
| The trials that did not start | The ranks took 3 to 17 s to reach `init`, whose timeout is 8 |

At `9bd2e6a9`, on four crowded cores, `rust-tempest` and `fabric-congestion` held with seed 5. `groups-etcd` held in five runs of six with seed 630002, and the sixth found a true new bug, [CK2](bugs/CK2-a-refused-call-leaves-its-caller-unfenced.md).

## The planted bugs and the campaigns, after the round's fixes

All ran on dev builds, which are optimised and keep their assertions, on four cores.

**All 21 planted bugs were caught** at `9bd2e6a9`, in 38 minutes. `scripts/planted-bugs` was changed only to use that profile, and batches of 200 seeds. The campaign caught 15, each by seed 410, and the RDMA carrier's seeded tests 6.
The rarest showed in one seed of a batch: `promise-hides-an-acceptance`, `vote-taken-back`, `silence-is-agreement`, `lease-outlives-its-call` and `weights-change-the-order`.

| Commit | Seeds from | Short | `--unruly` | `--rejoining` | `--forgetful` | `--direct` | Each of `--long`, `--leisurely`, `--patient` |
|---|--:|--:|--:|--:|--:|--:|--:|
| `9bd2e6a9` | 700000 | 8,000 | 8,000 | 8,000 | 8,000 | 900 | 900 |
| `cacdfc89`, with the judge of CK1 and CK3 | 710000 | 3,000 | 3,000 | 3,000 | 3,000 | 1,000 | 300 |
| `91d0f28e` | 720000 | 3,000 | 3,000 | 6,000 | 3,000 | 1,000 | 300 |

That is 66,400 runs, with 265,775 faults and 8,142,189 calls. **None gave a wrong sum or a split outcome.** A run that breaks one rule may not be judged by the later ones, which holds for these 21:

| What broke | Seeds | Bug |
|---|---|---|
| `ResyncNeeded` with no replacement | 11 rejoining seeds at `9bd2e6a9`, which pass with the mended judge; and 721084, which does not | [CK3](bugs/CK3-a-lost-place-stops-other-communicators.md) |
| Two causes, beside a cut | Short 701823, and the same seed as forgetful; rejoining 702554 and 724961 | Put down to [X1405](bugs/X1405-two-causes-for-one-failure.md), and not traced |
| Two causes, or a wrong name, with a store that forgets | 700635, 721045, 721753 and 722179 | Put down to [X4906](bugs/X4906-two-rare-seeds-with-a-store-that-forgets.md), and not traced |
| A link was left 1.4 s after its loss had ended | Long 710152 | [CK4](bugs/CK4-a-loss-is-judged-after-a-pause.md), **new**, and in `7c2265bb` too |

Those of `91d0f28e` about causes and names fail at `9bd2e6a9` too. Direct mode left a healthy link 14 times in 2,900 seeds ([BU25](bugs/BU25-direct-seeds-that-leave-a-healthy-link.md)).
643 runs missed the 200 ms, which is 1%. Of the short seeds 700000 to 703999, 25 missed it at `9bd2e6a9` and 24 at `7c2265bb`.

**Not run:** a release build; the planted bugs on later commits, though their patches apply to `91d0f28e`; any campaign after `91d0f28e`; the 100,000 seeds of CONTRIBUTING.md; and the long model checks.

## Three seeds on `4745b510`

[The audit](check-of-4745b510.md) has their sum. Each was the whole of `audit/check/run --seed N --cases 3 --keep DIR`, run once, with no fault, limit or rule changed. The programs, the wheel and the Rust binding were dev builds of that commit, on Python 3.11 and PyTorch 2.16.
They had cores 0 to 7, 8 to 15 and 16 to 23. Other work had the other eight, and the load was 55 to 60 when it was looked at. The reading of early records used cores 22 and 23 for some seconds.
The runs cannot clash: each trial has its own network, mount and process namespaces, and its own `TMPDIR`.

| Seed | Seconds | Faults | Judgements | New | Known | Lies that were missed |
|---|--:|--:|--:|--:|---|---|
| 810417 | 1,937 | 3,658 | 2,111,022 | 118 | Z3302 40, A9 13, X1405 8, X3 4, X2201 3, R3 2 | `a_drained_launcher_fails`, of 124 |
| 810528 | 1,831 | 3,631 | 2,052,153 | 69 | A9 8, X1408 5, X1406 3, X2201 3, X3 3, R3 2, X1405 2, Z3303 1 | None of 123 |
| 810639 | 1,871 | 3,640 | 2,142,575 | 69 | Z3302 40, X1406 15, A9 9, X1405 3, X3 3, R3 2, X2201 2 | `a_drained_launcher_fails`, of 123 |

All 153 trials ran on each seed, and each run exited with 1. The counts cannot be compared closely with those of `ab0b4a47`: that was a release build, and the check has changed since.

The check keeps the words of twelve findings for each rule and trial. The records were judged again with no such cap, so the ranges below cover every finding.

| Finding | What the record shows |
|---|---|
| 134 needless failures | `types-ordered` had 58, 12 and 16, each beside a fault. `types-odd` had 30 and 6, and `rooted-six` 12, with none. In every one a thread had waited 0.52 to 0.94 deadlines for a core, and 100 of the errors say so. The 168 unsure ones are all in `starved` |
| 67 late calls | 54 waits that timed out, by 10 to 61 ms; 5 shrinks, by 10 to 16; 6 failures, by 11 to 41; and 2 good calls, by 10 |
| A late `recover` | 202 ms, in `steps-documented` with 810528, beside a killed rank, a killed store and a dead link. Not traced |
| 30 steps that were asked for | Each came 12 to 49 ms after a good shrink. 24 have a fenced call within 25 ms, as in [CK3](bugs/CK3-a-lost-place-stops-other-communicators.md). Six have none: `groups-shrink` with 810417 at 16.86 s, and `views-groups` with 810639 at 11.17 s. They resemble the campaign's seed 721084, and were not traced |
| 9 fences | Two ranks of four were paused, five were killed at once, and two of three were struck. X1406's entry does not name those trials |
| 3 fences in `steps-chaos`, with 810417 | Rank 2 was killed at 30.64 s, beside a dead link and a cut host. Its replacement's first `init` timed out at 34.54 s, though those faults had ended at 31.80, and the next joined at 35.69. Meanwhile rank 3's `recover` raised `ResyncNeeded` once a second, and three times its next sum, on the row, was Fenced at once. The job then went on. [CK2](bugs/CK2-a-refused-call-leaves-its-caller-unfenced.md)'s fix is near this, but that is a guess. **A lead** |
| 4 late links | 237 ms for a loss of 2%, and 230 for a dead link, as another job was paused. 273 and 390 ms for a loss of 0.5% on an unwatched link |
| 2 drains in `run-launchers` | Each was the trial's last fault. One step ran again, as promised, and the launcher logged that its host was drained. The record ended 3.2 and 3.4 s after the signal, with no exit. With 810528 the drain came earlier, and the launcher exited with 0 after 4.4 s. So the trial probably ends too soon. The lie that was missed changes that exit's status, and so changed nothing |

**Not run:** a release build, `across.py` on several machines, `largest.py`, and anything after `4745b510`. Since then `train`'s check of local generators (VF1) and one alert's rule have changed.

## The wheel and the suites, on the last fixes

| What | Commit | Result |
|---|---|---|
| `scripts/package` | `4745b510` | Passed, with a wheel of 9,838,711 bytes |
| `scripts/test-frameworks` | `b2bd54bd` | 20 of 20, torchtitan's too |
| The Python suite, three times beside other work | `9bd2e6a9` | One failure in all ([LF1](bugs/LF1-a-narrow-server-bears-witness-against-a-healthy-link.md)) |
| The same, four tests at once on eight cores that other tests shared | `4745b510` | 1,303 passed, and 52 failed as expected |
| The Rust tests on those cores, stopped in the simulator's | `4745b510` | One failure ([LF2](bugs/LF2-a-new-family-needs-another-nic.md)) |

The fuzzers' earlier results, on `973f5d79` and `961441d0`: `insider` forged no segment that was accepted, a holder of the key could panic a rank and make `status` use 1.7 GB, and the target for trains stopped early.

## The five rules against wrong answers

Someone who wrote none of the rules tried to break each with new scripts, on `a60cc0b2`, in the `dev` profile on one busy machine. Two wrong answers were mended, in `9a60a0dc` and `bd7f0ad6`. The second has [since been read](#a-second-reading-of-bk1-and-scripts-against-the-judge), and the first replaced.

| Rule | What was tried | Outcome |
|---|---|---|
| A group belongs to its store | 16 programs of four processes, each on Gloo too: side groups made first, in a thread, with listed ranks, at a prefix of the default store, or again under one name; meshes; default groups made again with other members; Gloo as the default; a side group put in the default's place | **Held.** Every result was Gloo's, and again on `d3f34e6e` |
| A new process joins only on someone's word | 18 sweeps of two trials with one kill, under `mpirun`, torchrun, `graywire.run` and a shell: by `resync`, `train`, a retry and children, with rank 0 or 1 as the victim, and with a `GRAYWIRE_JOB`, a `GRAYWIRE_RUN` or an empty attempt | No newcomer joined a survivor. 14 went on to the second trial, and one was refused for lack of a launch. Three lost that trial on one rank, and with a third trial **two were summed, where Gloo is right** ([BK1](bugs/BK1-a-kill-puts-a-sweep-out-of-step.md), mended) |
| A recovery contradicts no step that has ended | 12 scripts in which a count in a file changes step 11, with a kill in step 14 | Seven were refused, among them a single replacement, a second kill in the replay, 64 MiB in slices, and a lost host whose change had reached its peer. **Five went on in silence,** with changes that no digest has ([BK2](bugs/BK2-a-replay-changes-what-no-digest-has.md), open) |
| A snapshot yields to a later checkpoint | TD4's script with the default `every`; a replay that is cut short; two real agents of an elastic torchrun, with no `latest` | **Each took the checkpoint from step 80 to 20.** The first is mended. In the other two the loss is for good, and they are [open](bugs/TD4-an-old-snapshot-outranks-a-later-checkpoint.md). The replay loses at most one snapshot's life, and the agent that sat out loses all that was done without it |
| A snapshot misses on any doubt | 17 scripts with argparse, killed once, on `7b8df9d9` too: clocks, dated folders, logs, containers, schedulers, and a Llama of Transformers' that saves itself. Seven also with one rank replaced. `examples/resilient.py` | 11 resumed, and both releases refuse two before any step. Four now miss, with a warning, though the changelog excused them ([BK3](bugs/BK3-the-upgrade-step-excuses-too-much.md), mended in the documents). The example kept its bits |

No new script tried to make a snapshot resume wrongly. The judge was only read for that: a chosen path may pass for a drawn one if the call that makes its record also reads a clock. That was not run.
Nor were a GPU, Slurm itself, several machines, or a return to `start`, which is documented to compare nothing. Of the rules for `train`, only the older scripts were run beside `torch.distributed.checkpoint`.

The scripts that first showed these bugs were run again, with the two fixes in place. All eight exit with 0.

| Script | What it showed |
|---|---|
| A side group that is made first; a tuple that refers to itself; TD4; BU3's kill in mid-trial; three calls beside Gloo | The bugs are gone, and no call is wrong where Gloo's is right |
| Seven scripts with hidden state, killed at four steps each | 15 were refused, and in 13 no changed step had ended. A checkpoint gave other bits in silence for all seven |
| Eleven sweeps beside Gloo | Gloo sums all, and Graywire eight |
| A host whose loader hangs | That host gave way to the spare, after two restarts |

### A second reading of BK1, and scripts against the judge

Someone who had not written `bd7f0ad6` read it, with the rendezvous around it. **No way to a wrong sum was found with one kill.** This was a reading, and no new script was run for it.

| Question | Answer |
|---|---|
| Can rank 0 begin the next start before it sees the mark that voids it? | No. It needs the marking rank's answer, which never comes |
| Are two killed ranks kept in step? | Yes. Both count as workers of the next store, and both wait for its end |
| Does a failed start leave PyTorch's count of groups ahead? | Not where it starts again, which puts the count back. That is a private attribute |
| Does a process that was once kept out stay marked so? | **Yes, even after it has answered a new offer at the same store.** If that rank 0 is then killed too, this rank alone starts again, and is a trial behind. That takes a second kill, within one start |
| Is the store known to have ended? | **No: any `DistError` counts.** After a mere time-out of a request, the process would mark the old store, and then fail alone, as it did before the fix |
| Who can void a start? | Any writer of the store, since the mark is not signed. Such a writer could already stall a start |

The same person, who had not written the judge either, then ran 20 scripts on `66cd92aa`. Each was killed at step 7, and started again with one other value that only step 0 reads.
Eleven missed, as they should. **Nine resumed wrongly.** Seven are mended ([BK4](bugs/BK4-a-setting-passes-for-a-clock-or-a-dated-path.md)), and two are [open](bugs/BK5-a-path-has-a-dated-namesake.md). Nobody else has read that fix, nor the fixes of TD4 and BK2.

## After the data path's move and the new kernels

Someone who wrote none of the code ran these, on dev builds. They had four cores, which other work also used, of a machine at a load of 20 to 300. So the timing is weak evidence.
**No result was wrong, no call had two outcomes, no buffer was damaged, no message was lost and nothing hung. The check did not pass.** No limit or rule was changed, and `known.py` is as it was.
The new promises are D300 to D334 in [the list](../audit/promises.md#promised-since-7b8df9d9).

### Servers of many ranks

This load is not yet in the tree. Two or three servers have 3 to 8 ranks and 8 NICs each, and call through NumPy or PyTorch. A step opens up to 40 MiB of calls at once, in buckets of up to 25 MiB, on the job and on subgroups.
The data is `bf16` and `f32`, with heavy tails, ties and every exponent. Ranks and servers are killed, paused, replaced while paused and cut off, links turn gray or die, and the store is lost.
Its judge caught all 12 errors that were planted in one record. Six of the eleven jobs ran on loopback. Workers had about a quarter of the processor time there, and 3 to 23% over veth.

| Judged, and in brackets broken | `567786b2` | `994ebeb2` | `d48c39c7` | `b0857437` |
|---|--:|--:|--:|--:|
| Seeds | 93101 to 93105 | 93106 | 93102, and 93107 to 93109 | 93110 |
| Faults | 101 | 15 | 72 | 14 |
| B1: an exact result | 35,414 | 2,495 | 22,796 | 5,259 |
| B2: one outcome | 5,896 | 412 | 3,571 | 868 |
| D10: one step and one cause | 96 | 24 | 69 | 13 |
| D11: buffers intact after an error | 847 | 253 | 506 | 125 |
| D26: no late write | 1,321 | 326 | 861 | 208 |
| D13: the deadline, with 0.1 s of slack | 36,314 **(7)** | 2,758 | 23,328 | 5,405 |
| B9: the job goes on | 79 | 14 | 63 | 12 |
| D15: no needless failure | 30 **(2)** | 8 | 18 | 5 |
| Groups without the faulty rank go on | 226 **(1)** | 4 | 43 | 22 |
| D12: no needless fence | 6 | 8 | 14 | 0 |
| B3: a verdict within 200 ms | 2 | 0 | 3 **(3)** | 0 |

- The late calls and needless failures are all from seed 93102, and are [CK6](bugs/CK6-calls-stall-for-seconds-on-a-crowded-machine.md). The group's error said that a rank had waited 3 s for a core.
- The late verdicts are all from seed 93109, with 16 ranks. Two took 220 and 246 ms. **A link that lost 20% on the way in had none in 4.3 s.** That is like [X6703](bugs/X6703-a-loss-both-ways-passes-for-a-full-queue.md), but was not traced, or tried on `7b8df9d9`.
- 25 MiB of `bf16` with every exponent used to take 15 to 25 times as long as gradients. On two servers of four it now took 2.9 and 1.2 times as long, on `567786b2` and `d48c39c7`. With three NICs of four dead, it took 1.2 and 1.4 times.

### The check

| Judged, and in brackets new findings | `3e45cf87`, seed 930417 | `d48c39c7`, seed 930528 |
|---|--:|--:|
| Trials; faults | 29; 880 | 17; 483 |
| Planted lies that were caught | 32 of 32 | 43 of 43 |
| B1: an exact result | 37,526 | 20,860 |
| B1: a restarted script's weights; a whole step's sums | 12,010; 0 | 2,362; 3,485 |
| D11: buffers intact after an error | 7,194 | 6,079 |
| D26: no late write | 10,156 | 15,261 |
| B2: one outcome | 12,236 | 7,946 |
| D10: one step and one cause | 1,844 | 1,461 |
| D22: messages whole, once and in order | 12,992 | 7,547 |
| B9: the job goes on | 380 | 181 |
| D13: the deadline | 76,770 **(6)** | 46,078 **(7)** |
| D15: no needless failure | 6,379 **(32)** | 5,711 |
| D12: no needless fence | 718 | 425 **(2)** |
| D35: agents leave a link within 200 ms | 0 | 11 **(4)** |
| D94: workers carry payload | 8 **(1)** | 4 |

The first ran `workers-*`, `loans-*`, `lent-*`, `rust-*`, `types-*`, `post-*` and `script-*`. The second repeated ten of those, and added `direct-chaos`, `direct-signals`, `tempest-skippers`, `waits-tempest`, `steps-chaos`, `torch-recovers` and `agent-onsets`.

- The late calls that were read were 10 to 26 ms late, in `workers-default`, `workers-unruly` and `waits-tempest`.
- The needless failures are in `post-chaos`. In the twelve whose words were kept, a thread had waited 0.84 deadlines for a core.
- The fences are in `steps-chaos`, and look like [CK5](bugs/CK5-a-healthy-rank-is-fenced-while-it-waits-for-a-replacement.md). The agents' lateness is [CK7](bugs/CK7-agents-were-late-in-one-run.md).
- `workers-default` wants six cores. With four, the default probably gives its ranks no worker.

### The new promises

| Promise | What ran | Result |
|---|---|---|
| D2, D312 | [`hard_sums.py`](../audit/hard_sums.py), with no fault. On `567786b2`: servers of 4+4, 8+8 and 8+5+3 ranks, the last at 300 Mbit/s, and eight servers of one. On `d48c39c7`: 4+4, and six servers of two | All of 13.8 million distinct elements of `f16`, `bf16`, `f32` and `f64` were right. It holds on `7b8df9d9` too, and fails at once with `GRAYWIRE_SUM=ordered` |
| D300, D301 | A wrapper under torchrun runs four trials, and a rank is killed in every other one. Three seeds on `3e45cf87`, and two on `d48c39c7` | The survivors got `TimedOut`, and the next trial ran. On `7b8df9d9` the same script summed different trials |
| D303 | A rank raises with sends open, beside a link that loses 2%. 24 rounds on `3e45cf87` | All 93 messages whose sends had returned arrived. That is weak evidence, since `7b8df9d9` lost none in 12 rounds either |

**Not run:** a release build; idle cores; 117 of the 153 trials, among them `run-*`, `trees-*`, `views-*`, the shrinks, the stores that forget, and all that time hosts' or switches' verdicts; and the kernels for AVX2 or a GPU, since this processor has AVX-512.
Nor were the launcher's restart after a silent host, buckets, or the other promises from D302 on, but for what the trials above happen to meet of D306 and D323.
One more run of `hard_sums.py`, on six servers of two at 300 Mbit/s and low priority, was stopped after seven minutes with no verdict.

## Checkpoints in memory

Someone who wrote none of `graywire.torch.checkpoint` read it on `c99ca09e`, and tried to make it lose a save or load the wrong one. Hosts were processes on one machine, with a development build.
All five bugs were found by reading, and each was then shown by a test that failed before its fix.

| What was tried | Result |
|---|---|
| A job paused within its commit, while another saves | **A save that had returned was lost, or the folder could not be loaded** ([CM1](bugs/CM1-a-paused-commit-destroys-a-later-save.md)) |
| `async_save` and a second save, with one `Writer` | **The folder could not be loaded** ([CM2](bugs/CM2-two-saves-with-one-writer-are-mixed.md)) |
| A backup of PyTorch's checkpoint copied over the folder; `rm folder/*` | **Another save was loaded; no checkpoint was on disk** ([CM3](bugs/CM3-a-restored-backup-is-passed-over.md)) |
| A full disk, and then room for two saves | **The next save failed too** ([CM4](bugs/CM4-a-failed-save-keeps-the-disk-full.md)) |
| A job paused early in a save, while another saves on its hosts and is killed | **A save that had returned was lost** ([CM5](bugs/CM5-a-paused-save-gives-up-later-copies.md)) |

These ran once each, after the first four fixes, and found nothing:

- Relative paths, `chdir`, a link that is turned to another folder, and `checkpoint_id` with one writer and reader.
- Folders that are copied, renamed, deleted and put back. Rotation by new folders and by renames, and then a load from four ranks onto three, with a host lost.
- Empty, scalar, transposed and sliced tensors, overwritten just after each save and load.
- Eight pairs of overlapping `async_save`s on two hosts. Nine saves returned, and each load gave the last of those.
- Two jobs that raced through 25 saves each to one folder, on the same hosts and on others. Each time 29 returned. The last of them was loaded at the end, and PyTorch could load the folder.
- A job that loaded 25 times while another saved. No load was mixed, and none went back.
- Six seeds of the test that kills a host at a random line.

A full `tmpfs` and an exit straight after a save were left to the existing tests. **Not tried:** NFS, a GPU, a loss of power, `async_save` in a process, and Lightning's and Trainer's classes, which were only read.

## After carried calls, buckets and the new transport

Someone who wrote none of them checked release builds of `65e7a27b`, `8d9015f9` and `29e8a8cb`, and then `4cbba83b`. Other programs filled the machine, at loads of 55 to 260 on 32 cores.
**No run showed a wrong result, a split outcome, a spoilt buffer, a loss or a hang.** One program that used to run was refused, and is mended: [CK8](bugs/CK8-ddp-refuses-complex-parameters.md).

The check gained [long runs of small calls and servers of eight ranks and eight NICs](../audit/check/README.md#carried-calls), with calls in buckets. No fault, limit or rule of an older trial changed, and neither did `known.py`.

### On `4cbba83b`

Seeds 11, 12 and 13 each ran other trials: 32 in all, with 1,350 faults. All 45 planted lies were caught. The rule about forked children has no lie yet.

| Promise | Judged | Broke |
|---|--:|--:|
| B1: the exact result | 217,069 | 0 |
| B2: one outcome | 51,714 | 0 |
| D11: buffers intact after an error | 43,014 | 0 |
| D26: no late write | 213,478 | 0 |
| D342: a forked child's bucket | 356 | 0 |
| B9: the job goes on | 493 | 0 |
| D12: no needless fence | 2,062 | 0 |
| D13: the deadline | 269,050 | **1** |
| D15: no needless failure | 40,958 | **67** |

- The needless failures are all in `post-chaos`, as last time. In the two that were read, a thread had waited 0.64 deadlines for a core.
- The late call was an impatient wait in `servers-unruly`, by 108 ms.
- `views-groups` asked three times for a step with no cause, just after a shrink and a fenced call, which fits [CK3](bugs/CK3-a-lost-place-stops-other-communicators.md). Run again side by side with that seed, it did so 10 times, and 5 on `9fe4f9d0`. Each of those two also had a late call.
- `two-servers-head` showed X1408 six times.

| Program | What ran | Result |
|---|---|---|
| [`models.py`](../audit/models.py) | 40 programs on two servers of two, and 20 with faults on one of four, in which 34 steps were run again | Every gradient had Gloo's bits. With a bug planted in the copy of a kept sum, 6 of 20 programs differ |
| [`heedless.py`](../audit/heedless.py) | 40 s on four ranks, with about 140 rounds interrupted or failed | Held |

### On the earlier builds

59 trials had 1,517 faults and 142,531 results, all right. 89 more programs of `models.py` agreed with Gloo, and two were refused by Gloo itself. `hard_sums.py --small` held for 9,000 calls, on six servers of one, two of four and six of two. A first try of each was stopped at 100 s, beside other trials; they take 79 to 105 s without those.

Starved cores gave many findings: 1,405 errors that did not name the struck rank, 147 needless failures, 47 needless fences and 21 late calls or joins. Those that were read mostly blame a wait for a core. Two of the fences came when two of three deciders were struck in a large call, as in X1406.
One job was not whole again within 25 s, since its replacement had not yet reached `init`. In `servers-chaos` with 24 ranks, a paused rank returned OK up to 1.3 s after it woke. That trial cannot run on `9fe4f9d0`, which has no `comm.empty`.

### Beside `9fe4f9d0`

Both ran at once, each on eight cores that had no other work.

| | `9fe4f9d0` | New |
|---|--:|--:|
| Needless fences in `carried-four`, `carried-two` and `loops-late-commits`, on `8d9015f9` | 0 | 0 |
| All fenced calls there | 331 | 309 |
| Links that failed in a step of `direct-onsets` and were left after 200 ms or not at all, two seeds, on `29e8a8cb` | 13 of 22 | 10 of 22 |
| The same in `direct-nonstop`, one seed | 6 of 10 | 7 of 10 |
| The same for idle links in `direct-onsets` | 5 of 6 | 6 of 6 |
| Healthy links left in `direct-congestion` and `direct-shallow` | 0 | 0 |

So carried calls fenced no healthy rank for a lone fault. **Hosts alone still miss the 200 ms about half the time on these links,** and so few onsets show neither a gain nor a loss. The detector changed again after that.

**Not run:** anything after `4cbba83b`, such as `2c620ce2`, which changes plans and windows back; NCCL's plugin, RDMA and a GPU; the checkpoints in memory; `train`'s trials; `trees-*`; agents' and switches' times; the 15%; the whole check on any build, or `4cbba83b` on idle cores.
No trial sets out to lose most deciders while small calls wait, which is where limit 3 has widened, and none reads the log for D337.

## After the vote's return, slow servers and the plugin

Someone who wrote none of the code checked release builds as the changes landed, and then `3da5b65a`.
**No run showed a wrong result, a split outcome, a spoilt buffer, a lost message or save, or a hang. The check did not pass.** It found three bugs, of which two are mended.

The check gained [trials of NCCL's plugin and of saves in a job that changes its size](../audit/check/README.md#nccls-plugin), and one rule about spared servers. [`apart.py`](../audit/apart.py) and [`bad_numbers.py`](../audit/bad_numbers.py) are new.
No fault, limit or rule of an older trial changed, and neither did `known.py`.

### The bugs

| Found on | What happened | Now |
|---|---|---|
| `ae40408b` | An overflow in DDP's first step counted as lasting for good, and its rank was named for another's later NaN | Mended in `0852e19c`. All seven cases hold |
| `5de63e72` | A host that came back to a smaller job stopped the whole run for 30 s, twice in two tries | Mended in `0852e19c`. None in 40 later restarts |
| `3da5b65a` | A healthy server is spared | The sparing was undone in `4b7e8465`. The check was not repeated |

#### A healthy server is spared

In `direct-congestion` and `agent-congestion`, four servers have two links of 100 Mbit/s each, and tenants crowd two of the eight for 16 s. The planner then gives 40% to a server **that no tenant touches.**

| Cores | Runs | With such a plan |
|---|--:|--:|
| Quiet | 11 | 5 |
| Busy | 1 | 1 |
| Quiet, in `direct-shallow` | 4 | 0 |

It came 6 to 15 s after the tenants began. The median call then took 0.84 to 1.17 times as long as before it. No link was left, so the older rule for B4 does not see it, but the project's own judge would count it as a false reroute.
On busy cores it also happened once with no tenant, just after another server's link had died. The cause was not traced.

### On `3da5b65a`

Seeds 90101, 90202 and 90303 each ran other trials of every redesign: 65 runs of 60 trials, with 1,755 faults, on sixteen cores. **The first seed shared those with a whole CI,** and a sentinel was kept waiting for 6 to 62% of each trial.
For the other two that was at most 3%, but for three trials of 16 ranks or more, which had 7 to 32%.

| Promise | Judged | New findings |
|---|--:|--:|
| B1: the exact result | 358,701 | 0 |
| B2: one outcome | 68,628 | 0 |
| D11: buffers intact after an error | 38,581 | 0 |
| D26: no late write | 352,993 | 0 |
| D22: messages whole, once and in order | 12,782 | 0 |
| D68: the plugin's messages, 96 GB in all | 547,078 | 0 |
| D99: no write to a buffer that the plugin has given back | 485,687 | 0 |
| D351: a load is whole, and of the last save | 181 | 0 |
| D350: two jobs never run at once | 49 | 0 |
| D66: `train`'s weights after a step | 4,336 | 0 |
| B9: the job goes on | 807 | 0 |
| D15: no needless failure | 39,125 | 0 |
| B4: no healthy link is left | 16 | 0 |
| D21: the error names the struck rank, or at least one that was struck | 11,033 | **176** |
| D12: no needless fence | 1,666 | **8** |
| D13: the deadline | 432,938 | **6** |
| B3: hosts alone leave a link in 200 ms | 60 | **5**, and 12 of A9 |
| D77: no step is asked for without a cause | 4,187 | **3** |
| D41: a mended link returns | 102 | **1** |

That is 199 new findings, where the last check had 71. Each call on each rank counts, so they come from about 20 events. 184 are from the seed that had busy cores, and 15 from the other two. The last check's 67 needless failures in `post-chaos` did not come back, in two runs.

| Findings | Trial | What the record shows |
|--:|---|---|
| 174 | `carried-four`, busy | In four pauses the error blamed a wait for a core, and not the paused rank. The same seed had none on quiet cores |
| 8 | `direct-chaos`, busy | One host lost power, and the first was cut off 0.4 s later. Those are two of three deciders, which fits X1406 |
| 1 | `workers-default`, busy | A rank that was itself paused returned 283 ms late. The same seed had none on quiet cores |
| 1 | `agent-onsets`, busy | A dead link came back just after the 8 s that are allowed |
| 5 | `direct-onsets` | 0.5% was left after 217 to 471 ms: three idle links, and two beyond what A9 may take |
| 5 | `workers-unruly` | Impatient waits returned 13 to 46 ms late. `9fe4f9d0` had two with that seed |
| 3 | `views-groups` | As last time, when it fitted CK3. They were not read again |
| 2 | `lent-lone` | A NIC at 10 Mbit/s was not named, which limit 6 allows. `9fe4f9d0` had one with that seed |

95 of 96 planted lies were caught. The one that was missed makes exits late, in a record of the busy seed, where stalls probably made that only unsure.

| Onsets on quiet cores, mostly of 0.5% | Over 200 ms |
|---|--:|
| Switches | 0 of 17 |
| Agents. Half of these were on `a76e10a7`, beside 3 of 22 with the agents of `ae40408b` | 3 of 44 |
| Hosts alone, in a step of `direct-onsets` | 8 of 22 |
| The same, idle | 3 of 6 |
| The same, in a job that never pauses | 4 of 10 |

Some of those are from 18 more runs on quiet cores, which are not in the tables above. With one link of eight out, by hosts, steps took 1.03 times as long. The switches' three ratios were unsure.

| Program | What ran | Result |
|---|---|---|
| `apart.py` | 36 engines and 36 members of a reconfigured group were killed or paused | No sum was wrong or split, and all 4,320 of the trainer's own calls were good |
| `hard_sums.py` | Two servers of four, six of one, and small calls on three of two | 1.5 million distinct elements were right |
| `models.py --faults` | 16 programs, of which Gloo refused one, and 27 steps that ran again | Every gradient had Gloo's bits |

### On the earlier builds

Those runs had loads of 110 to 290 on 32 cores. About 345,000 of the plugin's messages, 90,000 results and 260 loads were right. Starved cores gave 1,212 errors with the wrong name, 7 other needless failures or fences, and a few late calls and restarts.
96 fences in `carried-two` came when both servers' deciders were struck within one call. Two elastic jobs were not whole within 60 s, while a new launcher was starting, and the same seed held later.

**The plugin shares full links unevenly.** With some rails out, one connection's message of 1 MiB waited 3 to 6 s, while others to the same peer moved 8 MB. With no fault the longest wait was 1.9 s. That broke the new rule on a request's deadline 14 times on busy cores, and not on `3da5b65a`.
One stream failed because the check's own listener gave up on a starved sender. That client now waits until its peer has gone.

**Not run:** 113 of the check's 173 trials on `3da5b65a`, among them `trees-*`, `script-*`, most shrinks and most stores that forget. The released NCCL, RDMA and so the plugin's early grants, a GPU, and the kernels for AVX2. The plugin's time to a verdict.
Uplinks, spines and FRR. A server that really is slow. A backup restored over a save's folder (CM3), whose fix was only read. More than one machine.

## The last check

Someone who wrote none of the code ran all 173 trials on a release build of `f401d804`, with seeds 91101, 91202 and 91303. That was 352 runs with 9,311 faults, in 30 minutes on twenty cores, of which each trial had its own.
23 trials had one seed, 121 had two and 29 had all three. Other tests ran on the machine's other twelve cores. No fault, limit or rule changed, and neither did `known.py`.

**No run showed an inexact sum, a split outcome, a spoilt buffer or a hang. The check did not pass. It found a lost save, and 16 results that it rules wrong.**

| What it found | Cause | Now |
|---|---|---|
| A save to memory had returned, and the next job loaded an older one | The launchers believed a paused one's old report ([CK9](bugs/CK9-a-first-save-to-memory-is-left-behind.md)) | Mended in `e4acaa3e`. A case that its reader found was mended after this check, and ran only in virtual time |
| 14 sums of two different steps | The check's caller ignored what `acknowledge` said ([CK11](bugs/CK11-an-acknowledged-commit-is-taken-for-a-failure.md)) | By design, and as at `7b8df9d9`. The guarantees now warn of it |
| 2 sums of an unexpected size | The check's own mistake ([CK12](bugs/CK12-the-check-of-whole-steps-accuses-wrongly.md)). Both were right | Open |
| One of the plugin's streams failed, with a rail to spare | Not traced ([CK10](bugs/CK10-a-plugin-stream-fails-beside-a-loss-of-large-frames.md)) | Open |

The checker wrote CK9's fix, and another read it. It changes only the launcher's Python. Six of the twelve runs under the launcher that are counted below began after it, and so had it. All eight such trials then ran on it with seed 91202, and held, through 121 more faults and 228 loads.

| Promise | Judged | New findings |
|---|--:|--:|
| B1: the exact result | 2,405,653 | 0 |
| B1: only that step's sums and messages, for a loop around a whole step | 114,333 | **16** |
| B2: one outcome | 574,934 | 0 |
| D11: buffers intact after an error | 197,043 | 0 |
| D26: no late write | 1,756,292 | 0 |
| D22: messages whole, once and in order | 119,361 | 0 |
| D68: the plugin's messages, 293 GB in all | 1,678,312 | 0 |
| D68: no stream fails needlessly | 35,943 | **1** |
| D66: `train`'s weights after a step | 18,275 | 0 |
| D351: a load is of the last save | 276 | **3** |
| D212: one shrink wins | 482 | 0 |
| B9: the job goes on | 2,987 | 0 |
| B4: no healthy link is left | 55 | 0 |
| B5: 32 KB | 6,965 | 0 |
| D12: no needless fence | 7,752 | **81** |
| D13: the deadline | 3,018,906 | **26** |
| D15: no needless failure | 147,991 | **16** |
| D77: no step is asked for without a cause | 42,098 | **4** |
| D21: the error names a rank that was struck | 27,022 | **2** |
| B3: a link is left in 200 ms | 204 | **2** |
| B3: the 15% | 12 | **1** |

That is 152 new findings, and `known.py` explains 35 more. The check of `3da5b65a` had 199 new ones in 65 runs, and the same 60 trials now had 106 in 147 runs. The release's had 202 needless failures and late calls, where this has 42.
**Those are not like for like:** most of the earlier findings came from busy cores, and this check had its own. Each call on each rank counts, so one event can give dozens.

| Findings | Trial | What the record shows |
|--:|---|---|
| 79 | `carried-forgotten`, `workers-chaos` | Twice the first rank was killed or paused while another server was cut off. That fits the loss of two deciders of three, X1406 |
| 2 | `steps-repeated` | Fences after a recovery that had timed out, which the rules allow (CK12) |
| 26 | `waits-skippers`, `waits-tempest`, `workers-unruly` | Waits that timed out returned 10 to 53 ms late, as far as they were read (KN25). `waits-skippers` had 7 and 11, and with those seeds `7b8df9d9` had 17 and 13 |
| 16 | `waits-tempest` | Two steps failed as eight ranks shared two cores, and the error said so (KN27) |
| 4 | `views-groups` | As in the last two checks, which fitted CK3. They were not traced |
| 2 | `lent-lone` | A NIC at 10 Mbit/s was not named, which limit 6 allows |
| 1 | `agent-onsets` | 0.5% was left after 247 ms (CK7). The other 29 onsets under agents were in time |
| 1 | `direct-three` | A link that lost 90% one way was not left within 600 ms (X1001). Another run of that seed held |
| 1 | `direct-gray` | Steps took 1.41 times as long. One link of that run was left after 2.4 s, which the judge counts as unsure. Three more runs gave 0.80 to 1.18, and `7b8df9d9` gave 1.35 in the only one that could be judged |

353 of 354 planted lies were caught. The one that was missed changes the last `ordered` sum on all ranks, which shows only if the same inputs were summed before. Whether they had been was not checked.

| Program | What ran | Result |
|---|---|---|
| `hard_sums.py`, with **the kernels for AVX2** | Two servers of two and of four, and six of one | 1.5 million distinct elements were right, as were 0.5 million with AVX-512 |
| [`lone_numbers.py`](../audit/lone_numbers.py), which is new | 60 drawn calls, a third with AVX2, and 90 on `db5546fa` | Every lone NaN or infinity's sender was named, and nobody for an overflow. On `b3ef519f`, 16 trials of 30 fail |
| [`detours.py`](../audit/detours.py), which is new | 30 rounds of faulty uplinks under FRR, in which 20 agents were killed, ended or paused | A detour was seen in each. None outlived its agent or its fault, every leaf kept a way to the others, and all 1,380 steps were exact. It allows 2 s, and so does not time the 200 ms |
| `apart.py` | Both modes, 12 rounds each | No sum was wrong |
| `models.py --faults`, `heedless.py` | 12 programs with 29 steps run again; 30 s | Gloo's bits; held |

This processor has AVX-512. To reach the other kernels, each rank cleared that bit in Rust's table of the processor's features before its first call. A profile on `db5546fa` then showed AVX2's kernels.

Before the freeze, 68 runs on busy cores found no wrong result, loss or hang. They had 15 late calls, and five late links in `unwatched-wakes`. Side by side there, `7b8df9d9` and `db5546fa` each had three of five late. On cores of its own that trial held.

**Not run:** every trial with every seed. A build with LTO, or the packaged wheel. NCCL itself, RDMA, a GPU and gNMI. More than one machine, or more than 78 ranks. A processor that really lacks AVX-512.
An hour of congestion: this watched 385 s. The plugin's time to a verdict, and the agents' on uplinks. `drain` beside containers, and the new key files. The error that names a busy thread. A save on `SIGTERM`, with real processes.

## The other last checks

The Rust is that of `f401d804` in all of these. The cores were shared.

| Check | Result |
|---|---|
| The 210 scripts of earlier bugs, on `f401d804` | 209 held. J15 could not run, twice: no kill fell within a commit. Eight scripts and two rigs first took the changelog's upgrade steps, which are `latest=`, `ignore=` and `NCCL_PROTO=^LL128`. ST18 needs no key in the environment, and was run again without one |
| Six families of campaigns, 2,300 new seeds from 730,000 | No promise of safety was broken. 24 seeds missed the 200 ms. Of the 650 in direct mode, five left a healthy link and one named the wrong rank |
| `scripts/planted-bugs`, on `e4acaa3e` | All 28 were caught. `barrier-votes-at-once` first ran no seed, since its patch lacked an empty line. With that, seed 395 caught it |
| `scripts/package`, on `e4acaa3e` | 9,985,466 bytes, and its demo passed |
| `scripts/test-frameworks`, with that wheel | 22 of 25 passed. The three on Slurm timed out beside a whole CI, and passed when run again on a quieter machine. All 25 had passed on the code of `b3ef519f` |
| `scripts/test-versions 2.8:3.10`, likewise | **It fails,** with 1,669 passes. Two tests give `--shutdown-timeout`, which that torchrun lacks. The two files that run the real NCCL import `typing.Self`, which that Python lacks |
| `scripts/test-versions newest:3.13` | **It fails,** and was stopped just before its end: 1,696 passed, and 50 met [refusals by `train`](bugs/PV1-train-refuses-a-cache-on-python-3-13.md). The log also has ranks that aborted in `test_a_launcher_that_is_left_alone_or_told_to_end_leaves_nothing`, which did not fail. They were not traced |
| `7b8df9d9`'s own tests of its manual, examples, loops, recipes and snapshots | 78 passed on the new build. Its `test_bounds.py` imports a private name that has moved |

PyTorch 2.11, 2.14 and 2.15 were not run, and no GPU could be had.

**Hosts alone are no later than before.** The [107 of 300](beside-the-release.md) are at the rig's default of 40 Mbit/s, and [the earlier 312 of 324](payload-pays-for-probes.md#figures) were at 400.
In turn at 40, with four rigs on 16 cores, `e4acaa3e` left 21 and 21 of 32 in time, and `b3ef519f` 16 and 15.
