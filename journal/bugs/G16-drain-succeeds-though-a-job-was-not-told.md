# G16: `drain` exits with 0 though a job was not told

**State:** mended.

**Found by.** The testing of the operator's tools, at `7c2265bb`.

**How it showed.** A job's local rank was paused. `drain` printed "not told" and succeeded, and the pulled cable stopped that job.

**Cause.** A job that could not be asked was only mentioned.

**Fix.** A rank on the link's machine asks every job there ([free-cables.md](../free-cables.md)). One that does not answer has the drain refused.

**Test.** `tools/cli/tests/network/cables.rs`, `a_job_that_the_operators_machine_cannot_see_keeps_its_only_link`.

**Cost.** A stopped job, or one of an older build, must be resumed or ended before its machine's links are drained.
