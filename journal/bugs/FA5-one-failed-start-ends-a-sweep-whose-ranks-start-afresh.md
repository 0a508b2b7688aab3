# FA5: One failed start ends a sweep whose ranks all start afresh

**State:** partly mended.

**Found by.** A tester, on the unchanged programs of `199013a5`. It came with [the count of runs](../counting-runs.md).

**How it showed.** In a shell's loop with no launcher, rank 0 started rank 1 by `subprocess`. One trial's start failed, and every later trial was refused as out of step.

**Cause.** Rank 1's line ended below rank 0, which is no shell. So its count was always 0, and nothing showed that one script had started both.

**Fix.** That of [FA6](FA6-a-wrappers-runs-go-uncounted-under-timeout.md). Rank 0 names rank 1's script, so both have one line and one lasting ancestor.

**Test.** `python/tests/test_wrappers_by_hand.py`, `test_fa5_a_failed_start_costs_only_its_trial_if_rank_0_starts_the_others` and the one after it.

**Cost.** None is known.

**What is open.** The sweep is still refused if its loop starts a rank by `ssh`, by `docker run` or through another server, which gives it a new session. A helper in the loop's own session is now seen. That rank has what the first run of a loop of its own has, and to let it in would sum that first trial with rank 0's second. The error names the remedy, a `GRAYWIRE_ATTEMPT` for each trial. The second case of `test_or_if_it_starts_one_through_another_program` shows it.
