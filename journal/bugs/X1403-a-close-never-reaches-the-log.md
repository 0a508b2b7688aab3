# X1403: A close that missed the store keeps a job from ever recovering

**State:** mended.

**How it showed.** Forgetful seeds 22970 and 24020 never finished. An epoch was closed while the store was away, and the deciders were killed before it came back. Their replacements waited in that epoch for good, and the survivors in the next.

**Cause.** Only deciders wrote such a close to the log, and a new process learns of epochs from nothing else.

**Fix.** Every member keeps a close that it was told until the store shows it, and writes it when it reads of a replacement. To write it at once would have had every rank of the job ask a store that is only slow.

**Test.** `crates/engine/tests/job/forks.rs`, `a_close_that_missed_the_store_is_written_by_whoever_is_left`, and those seeds in `lab/sim/tests/known_failures.rs`.

**Cost.** None.
