# X1502: A rank that reads of a shrink late misses that the job has been whole since

**State:** mended.

**How it showed.** A job shrank twice and grew whole. A rank that read the second claim only after that was told `LeftOut` by its next shrink.

**Cause.** Each rank took its own epoch, as it read a claim, for the one from which a join makes an earlier communicator the job again.

**Fix.** The claim names those epochs, so it says the same to all whenever they read it.

**Test.** `crates/engine/tests/job/shrinks.rs`, `a_rank_that_reads_of_a_shrink_late_knows_that_the_job_has_been_whole_since`, and the one after it. The first passes without the fix, as the epoch of the regrowth is not yet over when its rank reads the claim; the second fails.

**Cost.** None beyond X1501's.
