# RF4: A living replacement is said to have exited

**State:** mended.

**Found by.** The check of clients' records.

**How it showed.** In a shrunk job, a replacement waited for a late rank in a new subgroup. The others were told that it had exited.

**Cause.** The new subgroup read the predecessor's exit from the log, which ended its first epoch. The replacement made it seem to have had messages, so that exit became the rank's excuse.

**Fix.** A communicator that this process has never joined gives no excuse.

**Test.** `crates/engine/tests/job/blame.rs`, `a_predecessors_exit_is_no_excuse_for_one_that_waits_in_a_new_subgroup`.

**Cost.** None.
