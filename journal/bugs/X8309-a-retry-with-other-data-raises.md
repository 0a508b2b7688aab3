# X8309: A retry with other data ends the training

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked the fixes of [X7201](X7201-a-rollback-leaves-its-flag-behind.md) and of what followed it.

**How it showed.** A module noted the longest batch that it had seen, and the batches came from an iterator. A rank was killed in a step with a long batch, the retry had a short one, and the survivors raised. Nothing is wrong or lost. Before attributes were rolled back, the job went on.

**Cause.** `train` raises if a retry does not change what the failed try changed ([X8306](X8306-a-learning-rate-is-rolled-back.md)). That also befell a flag that is switched only for a while.

**Fix, in part.** A try fails in a call, which its retry makes too. So the retry is looked at in each of its calls, and a change that lasts only for a while is seen.

**Why the rest is open.** A length that the retry reads and leaves alone looks just like a setting that was made once and is now lost ([X8312](X8312-a-change-that-is-made-once-is-lost.md)). Without the check that is a wrong answer. Draw each batch from the step and the rank.

**Test.** `python/tests/test_train_record.py`, `test_a_step_may_fail_while_a_flag_is_switched_or_a_list_is_filled`. `python/tests/test_train_known_issues.py`, `test_known_issue_a_retry_may_have_a_shorter_batch_than_the_failed_try`, is expected to fail.

**The end of it.** All the above is of the `train` that [has been replaced](../declared-state.md). The script is refused with no fault, and keeps its bits once the state is declared: `x8309_*` in `python/tests/test_train_scripts.py`.
