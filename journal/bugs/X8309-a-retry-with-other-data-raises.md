# X8309: A retry with other data ends the training

**State:** open.

**Found by.** An independent tester of the Python clients, who attacked the fixes of [X7201](X7201-a-rollback-leaves-its-flag-behind.md) and of what followed it.

**How it showed.** A module noted the longest batch that it had seen, and the batches came from an iterator. A rank was killed in a step with a long batch, the retry had a short one, and the survivors raised. Nothing is wrong or lost. Before attributes were rolled back, the job went on.

**Cause.** Since [X8306](X8306-a-learning-rate-is-rolled-back.md), `train` raises if a retry does not change a number, flag or text that the failed try changed (`Undone.settle`). That also befalls a flag that is switched only for a while, or at random.

**Why it is open.** It looks just like a setting that was made once and is now lost, and without the check that is a wrong answer. Draw each batch from the step and the rank.

**Test.** `python/tests/test_train_known_issues.py`, `test_known_issue_a_retry_may_have_a_shorter_batch_than_the_failed_try`, which is expected to fail.
