# FL1: A send that needs a step raises `StepFailed` if a peer has begun to recover

**State:** mended.

**Found by.** A run of CI on `c39960d5`, from a fresh clone on an idle machine.

**How it showed.** `test_a_shrink_discards_no_message_unasked` failed once: rank 0's send raised `StepFailed`, "rank 1 abandoned the step", in place of `ResyncNeeded`.

**Cause.** The product was wrong, and the test right. The rules say that sends and receives raise `ResyncNeeded` until all have given one step. A collective asks that first. A message asked it only while its epoch lasted, and rank 1's `recover` had ended that.

**Fix.** A message asks it first too, in the one function that refuses messages. So every other test that expects `ResyncNeeded` of a message beside a recovering peer has lost the same race.

**Test.** That test, whose new case `is_late` waits for the epoch to end. `crates/engine/tests/job/refusals.rs`, `a_message_that_needs_a_step_says_so_though_a_peer_has_ended_the_epoch`.

**Cost.** None.
