# X7007: Replacements fail for ever if the script makes a collective call between calls of `train`

**State:** mended.

**Found by.** An independent tester of the Python clients.

**How it showed.** A script summed a metric after each epoch's call. A replacement returned at once from the first call, made that sum alone, was told that another rank had asked to resync, and ended. So did every one after it, while the survivors waited without end.

**Cause.** The others made that sum long ago, so it has no partner and no right result. No step failed, so the survivors counted no retry.

**Fix.** The survivors count a rank's replacements that skip calls with no step between. Beyond `most_retries` they raise, and say that such a call belongs in `after_step`, as the documents now do. The script must still be changed.

To do better, every result of such a call would have to be kept for as long as the job runs.

**Test.** `python/tests/test_train.py`, `test_survivors_say_why_if_replacements_keep_failing_between_the_calls`. `python/tests/test_train_known_issues.py`, `test_known_issue_a_script_may_make_a_sum_between_calls_that_a_replacement_skips`, is expected to fail.

**Cost.** None.

**The end of it.** All the above is of the `train` that [has been replaced](../declared-state.md). The script keeps its bits: `x7007_*` in `python/tests/test_train_scripts.py`.
