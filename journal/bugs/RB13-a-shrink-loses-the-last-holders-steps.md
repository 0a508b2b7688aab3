# RB13: A shrink loses the last holders' steps unsaid

**State:** partly mended.

**Found by.** The testing of the record of errors.

**How it showed.** The holders of the state were killed before `catch_up`'s broadcast, and shrunk away. Step 10 committed again after 49.

**Cause.** Only holders with successors counted as lost. A call in a subgroup of one also passed for the handover.

**Fix.** A rank that a mismatch has shown to be behind is warned once when the last holder is out. A call that it makes alone does not count. A program that gives a constant step, and makes a collective before the state moves, is still not warned: its calls are those of one whose first collective brings the state.
To warn every such program was tried. That mended the expected failure, and refused the sound regrowths of five other tests of the engine, so it was taken out. Graywire sees only the calls, so it can warn both programs or neither.

**Test.** `crates/engine/tests/job/refusals.rs`, `those_that_shrink_away_the_last_holder_of_the_state_are_warned_once` and `a_call_that_a_rank_makes_alone_brings_it_no_state` and `known_issue_with_a_constant_step_any_call_passes_for_the_handover`.

**Cost.** That shrink raises `LeftOut` once.
