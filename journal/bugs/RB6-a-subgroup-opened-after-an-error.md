# RB6: A subgroup that is opened after an error mixes steps

**State:** mended.

**Found by.** The testing of the record of errors.

**How it showed.** Straight after a resync one rank heard an old error, and skipped the step. Its next call, in a subgroup, summed 6 with 5.

**Cause.** It had used nothing yet, so the subgroup passed for its one communicator.

**Fix.** The communicator whose error is spared counts as used.

**Test.** `crates/engine/tests/job/refusals.rs`, `a_subgroup_is_not_taken_for_the_one_communicator_of_an_earlier_error`.

**Cost.** None.
