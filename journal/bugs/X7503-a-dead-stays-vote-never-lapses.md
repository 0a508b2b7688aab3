# X7503: A replaced winner's try at a regrowth counts against the survivors for good

**State:** partly mended. It is a hole in the fix of [X6902](X6901-the-vote-of-a-stay.md).

**Found by.** An independent tester of that fix, with real processes.

**How it showed.** A job had shrunk twice, and one try at going back a step timed out. Most of the winners were then replaced, and the job grew whole and went on. When they were killed again, the survivors could not shrink.

**Cause.** Only a living process takes its stay's vote back. A dead one's exit counts until its replacement is logged as admitted, which happens only if some exit was not seen.

**Fix.** Since [X7502](X7501-the-last-winner-dies-untold.md), a try that is known to have failed leaves no vote. That mends the case that was found, but not one in which the join's root was silent.

**What is left to try.** A replacement could log that it is admitted whenever its predecessor's exit shows a vote. That was not built: it must not clear the vote of a winner that died untold before the regrown job has been used.

**Test.** `crates/engine/tests/job/regrowths.rs`, `known_issue_a_replaced_winners_try_at_a_regrowth_counts_for_good`.
