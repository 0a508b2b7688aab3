# X8312: A hook or a tensor that `backward` sets once is rolled back for good

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked the fixes of [X7201](X7201-a-rollback-leaves-its-flag-behind.md) and of what followed it.

**How it showed.** `backward` registered a hook, or filled a tensor that is a module's attribute, once, guarded by a variable of the script's. That step failed, and the weights differed with no error. Before attributes were rolled back, they were right.

**Cause.** The rollback undoes the change but cannot reach its guard. The retry was checked only for a list of kinds of change ([X8306](X8306-a-learning-rate-is-rolled-back.md)).

**Fix.** The rollback says what it has undone, of whatever kind, and one comparison checks that the retry touches each again. If not, all ranks raise, and name it.

**Why an error.** Take two scripts that each halve a scale once, under a guard of their own: one before the forward pass, and one after it. A failure in the backward pass leaves both with the same model, and neither retry makes the change. The first needs its retry run with the new scale, and the second with the old. So no rule that goes by the state at the failure gives both the weights of a run with no fault. It would take a trace of every read in every step.

**Cost.** Availability: more cases like [X8309](X8309-a-retry-with-other-data-raises.md) raise, now with buffers and lists too.

**Test.** `python/tests/test_train_attributes.py`, `test_all_raise_if_a_change_that_backward_makes_once_is_lost`. `python/tests/test_train_known_issues.py`, `test_known_issue_a_change_that_backward_makes_once_stays_made`, is expected to fail. Both have a hook, a tensor and a list.

**The end of it.** All the above is of the `train` that [has been replaced](../declared-state.md). The script is refused with no fault, and keeps its bits once the state is declared: `x8312_*` in `python/tests/test_train_scripts.py`.
