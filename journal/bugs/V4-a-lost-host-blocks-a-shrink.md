# V4, VB9: A shrink that has its quorum never succeeds

**State:** mended.

**Found by.** The testing of outcomes, shrinks and messages, at 7c2265bb.

**How it showed.** A subgroup of two could not shrink away its first host. Nor could a job whose call was in doubt, though most of the job's deciders answered.

**Cause.** A shrink waited for the end of the epoch that it left, which needs that communicator's own deciders.

**Fix.** [It leaves with a frozen vote](../joins-that-cannot-end.md) after 2 s. The first fix never learnt how its fenced calls had ended, even if the record came later (VB9). `acknowledge` now reads that.

**Test.** `crates/engine/tests/job/impasses.rs`, `a_subgroup_shrinks_without_its_own_deciders_and_keeps_its_doubts` and `a_rank_that_shrinks_while_it_is_cut_off_still_learns_how_its_call_ended`.

**Cost.** A member whose call stays in doubt is fenced until a resync.
