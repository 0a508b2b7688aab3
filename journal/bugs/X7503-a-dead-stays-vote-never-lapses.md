# X7503: A replaced winner's try at a regrowth counts against the survivors for good

**State:** mended. It was a hole in the fix of [X6902](X6901-the-vote-of-a-stay.md).

**Found by.** An independent tester of that fix, with real processes.

**How it showed.** A job had shrunk twice, and one try at going back a step timed out. Most of the winners were then replaced, and the job grew whole and went on. When they were killed again, the survivors could not shrink.

**Cause.** Only a living process takes its stay's vote back. A dead one's exit counts until its replacement is logged as admitted, which happens only if some exit was not seen.

**Fix.** Since [X7502](X7501-the-last-winner-dies-untold.md), a try that is known to have failed leaves no vote. That mends the case that was found, but not one in which the join's root was silent.
For that, a rank that has seen a collective commit in the whole job, or in the whole of a subgroup, no longer counts the votes of its members' predecessors there (`follow_origins`). Every caller has then been told of the regrowth, so no stay is left to protect.
A join alone is not enough, since a winner may have died untold of it. The log is not needed, since only a rank that has been through a join can claim.

**Test.** `crates/engine/tests/job/regrowths.rs`, `a_replaced_winners_try_at_a_regrowth_lapses_once_the_whole_job_has_made_a_call`.

**Cost.** None.
