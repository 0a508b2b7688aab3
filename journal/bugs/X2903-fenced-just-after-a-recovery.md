# X2903: A healthy rank is fenced just after a recovery, on a crowded machine

**State:** partly mended, and the rest is impossible: a rank is fenced if the waits for a core that its answer needs are longer than its margin can be made.

**How it showed.** In `loops-late-commits` of `audit/check/run`, four ranks share two cores and the deadline is 300 ms. One host is cut off for 400 ms, and all recover. In the next call a rank that was not struck got `Fenced`, though the store was well,
and the others were told that it had stopped answering. It happened once with seed 290551, and 5, 2 and 4 times with seeds 290601 to 290603. No outcome was split.

**Cause.** It came with [H2](H2-a-starved-rank-returns-late.md)'s fix. The records of seed 290601 have calls failing after 150 ms, and not 230: the ranks had waited so long for cores that their deadlines had been brought forward by half.
The margin is a quarter of such a deadline, so it fell from 75 ms to 37 just when every answer had to wait for a core too. In each of that run's five cases a neighbour had the outcome 4 to 53 ms after the fence.
The recovery only brought the ranks to the next call at different times, so that it failed. Three busy loops on each core, each in a session of its own, show it on every run.

**Fix.** The driver tells the engine twice the longest recent wait, for a question and its answer, and a call's margin begins earlier by as much as that exceeds half of the usual margin. The call keeps at least half of its deadline. The fence is where it was, so no call returns later.
Since [X5802](X5802-a-step-fails-beside-a-flapping-link.md) it tells the sum of the third and fourth longest.

These are the healthy ranks' calls in single runs of 25 faults, leaving out those that recovered first. Only fences that came after 90 ms are counted, and not the refusals that follow them.

| Busy loops on a core | Fenced, before and after | Failed | Late |
|--:|--:|--:|--:|
| 3 | 30, 2 | 174, 171 | 0, 0 |
| 4 | 61, 25 | 233, 276 | 0, 0 |
| 7 | 220, 74 | 454, 540 | 5, 1 |

Those runs added the whole of the delay. That cost a straggler time even where the usual margin was ample: with a deadline of 2 s, a wait of 32 ms failed a step 100 ms early, where it had taken one of 63.
The judge then finds nothing to explain the failure, and `a_split_a_stall_and_loss_under_load_reach_real_switches` failed so on a busy machine. A wait of over 62 ms, which is [H2](H2-a-starved-rank-returns-late.md)'s cost, did that too until [the judge was told of it](X5201-the-judge-knows-no-shortened-deadline.md).

Four times the wait left 4 beside three loops, and failed 217. To fence one wait later instead left 0, 5 and 91, but gives up H2's allowance for a caller that must be woken, so it was not kept.

**Why the rest is impossible.** A rank may say that a call failed only on the word of the store or of a decider. Take a run in which those wait for a core from its question until its deadline, and one in which it is cut off for that time.
It cannot tell them apart, and must return in both. To ask sooner is to fail calls that are merely slow, and with waits of 100 ms, a call and two answers do not fit in 300.

**Test.** `crates/engine/tests/job/costs.rs`, `a_margin_that_allows_for_waits_for_a_core_fences_nobody` and `a_delay_that_the_usual_margin_holds_takes_no_time_from_a_straggler`. `known_issue_waits_for_a_core_that_no_margin_can_hold_fence` shows what is left.

**Cost.** Availability: on a starved machine a straggler has less time again, and up to a fifth more calls failed above. With a deadline of 5 s, waits of up to 62 ms cost it nothing more, and one of 100 ms costs 75.

**Later.** The margin now follows the deadline that the caller gave, so it stays at 75 ms ([Z4202](Z4202-two-needless-fences.md)). `loops-late-commits` then held with seed 290601, in one run. The runs beside busy loops were not repeated.
