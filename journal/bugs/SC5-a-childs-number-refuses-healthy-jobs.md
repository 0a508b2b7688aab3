# SC5 and SC7: A child's number refuses healthy jobs

**State:** partly mended.

**Found by.** The testing of the fixes for sweeps. The fix of SA8 caused it.

**How it showed.** Workers of torchrun's `--run-path` never restarted. A job in a child was refused though it had its own attempt or launch.

**Cause.** The launcher's own children were taken for a program's, and the number was compared whatever the user had named.

**Fix.** It counts only within a task, and only if there is no such name. A child that starts a job also leaves a note for its parent's later ones, and children that are each their parent's first with a job fit, whatever their numbers. A parent's later jobs, or those with no directory to write to, are still refused after unequal helpers, with that remedy: that looks just like SA8.

**Test.** `python/tests/test_identity_sweeps.py`, `test_nor_are_the_helpers_that_come_before_a_parents_first_job`. Also `test_but_not_if_each_trial_is_named`. It was not run on the old code, on which the bug's script failed. SC5 was checked by its script alone. Expected to fail: `test_known_issue_a_parents_second_job_may_follow_a_helper_too`.

**Cost.** None.
