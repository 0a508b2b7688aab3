# X7505: A blocking call that has already failed on the others waits for a recovery

**State:** open. No sum or outcome is wrong by it, and the wait is within the bound in `docs/bounds.md`.

**Found by.** An independent tester of shrinks and replacements, who looked into why a7122dd8 had changed a test.

**How it showed.** A rank that was behind in the count got `StepFailed` after the job had recovered. Its next call failed on the others before it had made it, and they gave up. They got `StepFailed`. It waited for the join timeout, and got `TimedOut`, in 3 runs of 3.
`test_its_replacement_mixes_no_steps_if_it_labels_them_or_asks_for_the_count` hung now and then for the same reason.

**Cause.** Python's blocking call recovers first if the last error was `StepFailed`. After a call that only made up the count, that recovery is local and returns at once, but only while the epoch lasts. Once the epoch has ended, it waits for a join that the others need never ask for.

**Failed attempts.** Both were in Python alone.

- To clear the failure if the communicator is whole when it is reported changes nothing. The engine marks a member as failed whenever it refuses a call, so it is never whole then.
- To recover before the error is raised, if the epoch still lasts, mends only a rank that hears of the first failure before the second has happened. If the epoch ends just after that look, the call that has failed also waits past its deadline.

**What a fix needs.** The engine must say that a call was refused only because its member was behind, and take the next without a join: admitted if the epoch lasts, and refused if it has ended. Python cannot tell that refusal from one which does need a recovery.
That changes the rules by which calls are admitted, and has not been tried. Meanwhile, ranks that give up can call `recover()` first, and the late one then gets `StepFailed`.

**Test.** `python/tests/test_counting.py`, `test_a_rank_that_was_behind_hears_of_the_next_failure_without_a_recovery`, which is expected to fail in both of those orders. It waits for the rank's vote, and not for a timeout.
