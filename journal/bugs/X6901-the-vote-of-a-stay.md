# X6901, X6902: The exit of a winner shows too late that it stayed behind, and then for good

**State:** mended. Both came with [X6401](X6401-a-regrowth-that-the-winners-missed.md)'s fix.

**Found by.** An independent tester of that fix, with real processes.

**How it showed.** Winners that were killed while their regrowth still waited were shrunk away, with 100 steps that they had made in another thread meanwhile (X6901).
And one regrowth of a shrunk communicator that had timed out kept the survivors from shrinking long after the job had been whole again (X6902).

**Cause.** Votes only grew. So this one was cast only once the wait had ended, and was never taken back.

**Fix.** It belongs to the caller's stay in the shrunk communicator. It is shown before the vote for the regrowth leaves the process, and taken back as the caller is told that it has joined another.

**Test.** `crates/engine/tests/job/regrowths.rs`, `nor_if_they_exit_while_they_wait` and `nor_does_one_of_a_job_that_was_itself_shrunk`.

**Cost.** Each try at a regrowth writes a status on the winners' liveness connections. Availability: if a quorum of them dies between the commit and hearing of it, the rest need their replacements.
