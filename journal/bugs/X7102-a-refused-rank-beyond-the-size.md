# X7102: A refused process whose rank is beyond the job's size blocks `status`

**State:** mended.

**Found by.** An independent tester of [X6205](X6205-a-refused-process-hides-its-rank.md)'s fix.

**How it showed.** A process was started as rank 3 of a job of three, and was refused. `status` then called the job blocked by rank 3. If that process was of another build, [X6206](X6206-status-of-another-build.md)'s fix made `status` and `drain` refuse the job.

**Cause.** Its claim was the first for its rank, and every first claim counted.

**Fix.** Only ranks below the size in the lowest rank's claim count.

**Test.** `crates/graywire/tests/builds.rs`, `a_process_that_was_refused_does_not_hide_its_rank_from_an_operator`.

**Cost.** None.
