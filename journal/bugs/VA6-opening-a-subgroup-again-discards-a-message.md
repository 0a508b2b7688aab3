# VA6: Opening a subgroup again discards a message unsaid

**State:** mended.

**Found by.** An attempt to break the record of errors.

**How it showed.** Batch 5 was sent ahead and flushed. The job resynced with no fault, both ranks asked for the subgroup again, and batch 6 was received as batch 5.

**Cause.** [V11](V11-a-dropped-subgroup-never-works-again.md)'s first fix had the subgroup begin anew, though no caller had had an error.

**Fix.** One that has had messages begins anew only if each member has heard an error since the job's last resync but one. Otherwise its calls ask for a step.

**Test.** `crates/engine/tests/job/heard.rs`, `with_no_error_a_subgroup_that_is_opened_again_discards_no_message`.

**Cost.** None.
