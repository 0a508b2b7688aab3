# X9601: A shrunk-away process's failed calls fence the job when it grows whole by `recover`

**State:** mended. Its cause has gone, with the mechanism that this file describes: [no count outlives a process](../no-count-outlives-a-process.md).

**Found by.** An independent tester of the fixes of counts, with real processes.

**How it showed.** A rank made one failed call more than the others, was killed, and was shrunk away. When the job recovered with its replacement, all survivors were fenced.

**Cause.** Each compared its count with the join's, which includes the dead process's calls.

**Fix.** It compares it with the living members' (`brings_every_count`).

**Test.** `crates/engine/tests/job/inheritance.rs`, `nor_when_the_job_grows_whole_by_a_recovery_though_that_call_then_fails`.

**Cost.** The dead process's calls fail alike on all after such a recovery.
