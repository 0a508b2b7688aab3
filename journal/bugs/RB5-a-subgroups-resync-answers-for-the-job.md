# RB5: A subgroup's resync answers for the whole job

**State:** mended.

**Found by.** The testing of the record of errors.

**How it showed.** A row resynced and repeated its step. A side job, or a second `init`, summed steps 5 and 6.

**Cause.** The resync cleared the record's only entry.

**Fix.** It moves that entry to the job.

**Test.** `crates/graywire/tests/errors.rs`, `a_subgroups_resync_does_not_answer_for_the_job`.

**Cost.** None.
