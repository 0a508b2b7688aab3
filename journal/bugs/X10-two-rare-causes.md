# X10: Two rare failures are given a wrong or a second cause, with a store that forgets nothing

**State:** mended.

**How it showed.** Seed 61003391, one of 48,000, blames a slow network where the judge expects another cause. In unruly seed 61068494, one of 16,000, one rank is told that rank 0 called before it had recovered, and another that rank 3 abandoned the step.

**Cause.** In the first, the root's server was cut off 46 ms before the reports were due, and took with it the only word of a straggler. Its neighbours had missed it for just under an eighth of the deadline, so they reported nothing, and nobody looked again.
In the second, a decider nominated a close before it had heard that the join had committed. Some members took that close and some a later one, with the same cause and the join. Only the second counted as the end of an epoch that had begun.

**Fix.** If a round of reports has no stall, members look again a quarter of the margin later (`diagnosis/mod.rs`). And a member adds the join to a close that lacks it, whenever it hears of it, as [X5901](X5901-a-recovery-that-times-out-leaves-the-last-cause.md) tells.
A server that is cut off later still is not named, since it has not held the call up for long.

**Test.** `lab/sim/tests/known_failures.rs`: `members_that_had_nothing_to_report_look_again` and `a_close_that_lacks_its_join_gives_the_same_cause_as_one_that_has_it`.

**Cost.** A few more reports, where the first had none.
