# RB13, HR4: A shrink loses the last holders' steps unsaid

**State:** mended.

**Found by.** The testing of the record of errors.

**How it showed.** The holders of the state were killed before `catch_up`'s broadcast, and shrunk away. Step 10 committed again after 49.

**Cause.** Only holders with successors counted as lost. A call in a subgroup of one also passed for the handover.

**Fix.** A rank that a mismatch has shown to be behind is warned once when the last holder is out. A call that it makes alone does not count.
A program that gave a constant step, and made a collective before the state moved, was still not warned, and a tester lost 40 steps so on `c39960d5`. Its calls are those of one whose first collective brings the state, so Graywire can warn both or neither. It now warns both, until a resync at another step shows that the step is no constant.

**Test.** `crates/engine/tests/job/refusals.rs`, `those_that_shrink_away_the_last_holder_of_the_state_are_warned_once` and `a_call_that_a_rank_makes_alone_brings_it_no_state` and `with_a_constant_step_no_call_passes_for_the_handover`.

**Cost.** That shrink raises `LeftOut` once. So does the loss of the last holder in a sound program with a constant step, after a shrink.
