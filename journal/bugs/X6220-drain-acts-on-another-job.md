# X6220: With `GRAYWIRE_JOB` naming one job, `drain` acts on another

**State:** mended.

**Found by.** An independent tester of operations.

**How it showed.** On a machine that ran only the job `other`, `GRAYWIRE_JOB=mine graywire drain s1.n0` drained that one's link.

**Cause.** A job whose name is too long for a socket's was listed by its key, so the commands took the variable only as a hint.

**Fix.** Such a job is listed by a digest of its name, and the variable means just what `--job` does.

**Test.** `tools/cli/tests/operate.rs`: `a_job_that_the_environment_names_is_the_only_one_to_be_drained_or_asked`.

**Cost.** None.
