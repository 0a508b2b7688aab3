# V10: In the loop for subgroups, a kill costs the whole deadline

**State:** mended.

**Found by.** The testing of views and messages.

**How it showed.** In a grid of two by two, the survivor that shared no subgroup with the dead rank heard after 37.9 s of a 40 s deadline.

**Cause.** A resync of the job only marked the subgroups. Their epochs ended at that rank's next call there, which never came.

**Fix.** After an error, the resync ends them at once.

**Test.** `crates/engine/tests/job/heard.rs`, `a_resync_of_the_job_ends_a_peers_wait_in_a_subgroup`.

**Cost.** A subgroup that is held and never used again has one epoch's end in the log.
