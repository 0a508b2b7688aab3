# X6205: A process that was refused makes `status` call its rank silent

**State:** mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** A second process for a running rank was refused for a wrong setting. From then on, `status` and the metrics on other machines called the healthy rank silent, for which the runbook says to kill it.

**Cause.** They asked the process with the highest claim, and a process claims before it is checked.

**Fix.** They ask the first process, or the latest replacement that the log has announced.

**Test.** `crates/graywire/tests/builds.rs`, `a_process_that_was_refused_does_not_hide_its_rank_from_an_operator`.

**Cost.** One more question to the store for each survey.
