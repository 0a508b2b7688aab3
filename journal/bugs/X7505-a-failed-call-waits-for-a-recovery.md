# X7505: A blocking call that has already failed on the others waits for a recovery

**State:** mended. No sum or outcome was wrong by it, and the wait was within the bound in `docs/bounds.md`.

**Found by.** An independent tester of shrinks and replacements, who looked into why a7122dd8 had changed a test.

**How it showed.** A rank that was behind in the count got `StepFailed` after the job had recovered. Its next call failed on the others before it had made it, and they gave up. They got `StepFailed`. It waited for the join timeout, and got `TimedOut`, in 3 runs of 3.
`test_its_replacement_mixes_no_steps_if_it_labels_them_or_asks_for_the_count` hung now and then for the same reason.

**Cause.** Python's blocking call recovers first if the last error was `StepFailed`. After a call that only made up the count, that recovery is local and returns at once, but only while the epoch lasts. Once the epoch has ended, it waits for a join that the others need never ask for.

**Failed attempts.** Both were in Python alone.

- To clear the failure if the communicator is whole when it is reported changes nothing. The engine marks a member as failed whenever it refuses a call, so it is never whole then.
- To recover before the error is raised, if the epoch still lasts, mends only a rank that hears of the first failure before the second has happened. If the epoch ends just after that look, the call that has failed also waits past its deadline.

**Fix.** The blocking call first asks the engine to `resume`. That stands in for the recovery if the caller has made no call but those that came before its latest join. If that epoch lasts,
the member takes calls again, as after the local recovery. If it has ended, nothing changes, and the call is refused with the cause that the others were given. It is one step of the engine's, so no end of an epoch can come between
the look and the act, and the rules by which calls are admitted are as they were. The rank thus sees what one that was never behind would see.
A send or a receive that has failed since the last recovery rules this out, as its failure may be the later one, and a plain retry must then wait. An explicit `recover()` waits as before.

**Test.** `python/tests/test_counting.py`, `test_a_rank_that_was_behind_hears_of_the_next_failure_without_a_recovery`, in both of those orders, and
`test_a_plain_retry_works_after_a_receive_has_failed_with_no_call_since_the_join`. In `count_fuzz.rs`, `nor_has_one_that_resumes_in_place_of_a_recovery`.
`test_its_replacement_mixes_no_steps_if_it_labels_them_or_asks_for_the_count` has lost the `recover()` that stepped round this.

**Cost.** One more turn of the engine before a blocking call's recovery. A rank that was behind is told of a failure that came before its next call, as the others are, where its recovery might have passed over that.
