# X8312: A hook or a tensor that `backward` sets once is rolled back for good

**State:** partly mended. For a hook or a tensor `train` now raises. A list is still rolled back with no error.

**Found by.** An independent tester of the Python clients, who attacked the fixes of [X7201](X7201-a-rollback-leaves-its-flag-behind.md) and of what followed it.

**How it showed.** `backward` registered a hook, or filled a tensor that is a module's attribute, once, guarded by a variable of the script's. That step failed, and the weights differed with no error. Before attributes were rolled back, they were right.

**Cause.** The rollback undoes the change but cannot reach its guard. The retry was checked only for parameters, numbers, flags and texts ([X8306](X8306-a-learning-rate-is-rolled-back.md)), and not for hooks, other tensors or lists.

**Fix, in part.** The retry is checked for hooks and for tensor attributes too, and `train` raises if it does not make such a change again. A list that grows once under such a guard is still not checked.

**Cost.** Availability: more cases like [X8309](X8309-a-retry-with-other-data-raises.md) raise.

**Test.** `python/tests/test_train_attributes.py`, `test_all_raise_if_a_change_that_backward_makes_once_is_lost`. `python/tests/test_train_known_issues.py`, `test_known_issue_a_list_that_backward_extends_once_stays_so`, is expected to fail.
