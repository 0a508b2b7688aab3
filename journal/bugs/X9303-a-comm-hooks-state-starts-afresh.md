# X9303: A communication hook's state starts afresh at each recovery

**State:** mended.

**Found by.** An independent tester of the Python clients.

**How it showed.** With PyTorch's PowerSGD hook, a recovery dropped the error feedback on every rank, and the weights differed with no error.

**Cause.** `wrap` is called again, and makes a new state.

**Fix.** If such a state has changed since `wrap` made it, all ranks raise after a recovery.

**Why an error.** The feedback is each rank's own, and as large as the gradients, so it dies with its rank. It is also kept by bucket, and a new wrapper's first buckets are not the old one's.

**Test.** `python/tests/test_train_holders.py`, `test_all_raise_if_a_communication_hooks_state_is_lost`. `python/tests/test_train_known_issues.py`, `test_known_issue_a_communication_hooks_state_outlives_a_recovery`, is expected to fail.

**Cost.** Availability: such a job outlives no failed step, even if its hook only counts in its state.

**The end of it.** All the above is of the `train` that [has been replaced](../declared-state.md). The script is refused with no fault, so PowerSGD cannot be used: `x9303_*` in `python/tests/test_train_scripts.py`.
