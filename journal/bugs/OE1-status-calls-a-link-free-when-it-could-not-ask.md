# OE1: `status` calls a link free when it could not ask

**State:** mended.

**Found by.** The testing of the fixes for drains and `status`.

**How it showed.** The job's rank beside a drained link was dead, and another job sent 8 MB/s on it. `in_use` was false.

**Cause.** No answer passed for no other jobs.

**Fix.** A link that is not dead then counts as used by an unknown job.

**Test.** `tools/cli/tests/network/cables.rs`, `a_job_that_the_operators_machine_cannot_see_keeps_its_only_link`.

**Cost.** None.
