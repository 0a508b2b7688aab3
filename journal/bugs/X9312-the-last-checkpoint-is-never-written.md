# X9312: A rank that takes a peer's state skips that step's `after_step`

**State:** mended.

**Found by.** An independent tester of the Python clients.

**How it showed.** Rank 0 saved checkpoints in `after_step`, and was killed once the last step had committed. Every rank returned, and that checkpoint was never written.

**Cause.** The replacement takes the state from after that `after_step`.

**Why it is open.** A rank that dies just before it saves and one that dies just after look alike to the others, so `after_step` can run at most once or at least once, but not exactly once. At least once would step a scheduler twice, and make collective calls that have no partners. Since the ranks now meet before the update, the tester's kill fails the step, which is retried and saved; one within the update still shows it. Save the final weights after the last call of `train`.

**Test.** `python/tests/test_train_known_issues.py`, `test_known_issue_a_rank_that_dies_in_an_update_still_saves_its_checkpoint`, is expected to fail.

**The end of it.** All the above is of the `train` that [has been replaced](../declared-state.md). A recovery runs the whole step again on every rank, checkpoint included: `test_a_recovery_reads_no_checkpoint_and_goes_back_no_further_than_the_last_snapshot`.
