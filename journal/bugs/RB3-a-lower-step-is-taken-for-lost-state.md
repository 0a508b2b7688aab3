# RB3: A lower step is taken for lost state

**State:** partly mended.

**Found by.** The testing of the record of errors.

**How it showed.** Steps were numbered within an epoch. 110 steps after a regrowth the old holder of the state was replaced, and the rank that had come back got `LeftOut`.

**Cause.** Any step below the regrowth's highest passed for the rank's old one.

**Fix.** Only those from the step that it came with do. A count of good calls was considered, but a state of many tensors takes many calls, so that would lose steps unsaid.

**Test.** `crates/engine/tests/job/refusals.rs`, `a_step_from_before_its_own_is_not_taken_for_a_ranks_old_state` and `known_issue_a_step_that_comes_round_again_is_taken_for_it`.

**Cost.** A number that has come round to between those two is still warned of once. A second resync goes on.
