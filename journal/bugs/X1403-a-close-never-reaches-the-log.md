# X1403: A close that missed the store keeps a job from ever recovering

**State:** mended.

**How it showed.** Forgetful seeds 22970 and 24020 never finished. An epoch was closed while the store was away, and the deciders were killed before it came back. Their replacements waited in that epoch for good, and the survivors in the next.

Seed 54488 stuck likewise after both members of a communicator were replaced.

**Cause.** Only deciders wrote such a close to the log, and a new process learns of epochs from nothing else. And an epoch whose members had all been replaced ended with no close, though a rank that had read a refilled log in another order could not see that.

**Fix.** Every member keeps a close that it was told until the store shows it, and writes it when it reads of a replacement. To write it at once would have had every rank of the job ask a store that is only slow. Whoever finds all members replaced writes a close too.

**Test.** `crates/engine/tests/job/forks.rs`, `a_close_that_missed_the_store_is_written_by_whoever_is_left` and `an_epoch_that_has_lost_all_its_members_ends_for_those_who_read_otherwise`, and those seeds in `lab/sim/tests/known_failures.rs`.

**Cost.** When a whole job is replaced, each rank may make one more write.
