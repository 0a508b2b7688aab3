# X10: Two rare failures are given a wrong or a second cause, with a store that forgets nothing

**State:** open. Neither has been traced. Sums, outcomes and steps were right.

**How it showed.** Seed 61003391, one of 48,000, blames a slow network where the judge expects another cause. In unruly seed 61068494, one of 16,000, one rank is told that rank 0 called before it had recovered, and another that rank 3 abandoned the step.

**Cause.** Unknown. Both fail at `04ee869` too.

**Fix.** None has been tried.

**Test.** `lab/sim/tests/known_failures.rs`, `known_issue_a_sound_store_and_a_wrong_or_second_cause`.

**Cost.** None.
