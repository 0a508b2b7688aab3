# X7901: Ranks train different models if they go back to a scheduler whose call a replacement skipped

**State:** mended.

**Found by.** An independent tester of the Python clients.

**How it showed.** A scheduler was in `also` in the first and third calls of `train`. A rank that was replaced in the second had it at step 0 in the third, and ended with other weights, with no error.

**Cause.** The comparison of [X7002](X7002-a-skipped-calls-optimizer-is-used-again.md) took any difference in `also` for each rank's own state.

**Fix.** A rank remembers the optimizers and `also` of the calls that it skips. When a later call is given one, it takes a peer's state.

**What is left.** All raise if that state is each rank's own, or if every rank has skipped the call, since it is gone. They also raise if it is a module's, or if a rank that has skipped differs in `also` from two or more that agree. A new object may wrap old state, which cannot be told from a state of that rank's own.

**Test.** `python/tests/test_train.py`, `test_they_may_come_back_to_a_scheduler_whose_call_was_skipped`. `python/tests/test_train_known_issues.py`, `test_known_issue_they_may_come_back_to_a_new_object_around_a_skipped_calls_state`, is expected to fail.

**Cost.** A replacement holds those objects until a call is given them again.

**The end of it.** All the above is of the `train` that [has been replaced](../declared-state.md). The script keeps its bits: `x7901_*` in `python/tests/test_train_scripts.py`.
