# X8312: A hook or a tensor that `backward` sets once is rolled back for good

**State:** open.

**Found by.** An independent tester of the Python clients, who attacked the fixes of [X7201](X7201-a-rollback-leaves-its-flag-behind.md) and of what followed it.

**How it showed.** `backward` registered a hook, or filled a tensor that is a module's attribute, once, guarded by a variable of the script's. That step failed, and the weights differed with no error. Before attributes were rolled back, they were right.

**Cause.** The rollback undoes the change but cannot reach its guard. The retry is checked only for parameters, numbers, flags and texts ([X8306](X8306-a-learning-rate-is-rolled-back.md)), and not for hooks, other tensors or lists.

**Why it is open.** No fix was tried. A wider check would raise in more cases like [X8309](X8309-a-retry-with-other-data-raises.md). Decide such a change by the step alone, or keep its guard in the module.

**Test.** `python/tests/test_train_known_issues.py`, `test_known_issue_a_change_that_backward_makes_once_stays_made`, which is expected to fail.
