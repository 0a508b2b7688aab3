# SC5 and SC7: A child's number refuses healthy jobs

**State:** partly mended.

**Found by.** The testing of the fixes for sweeps. The fix of SA8 caused it.

**How it showed.** Workers of torchrun's `--run-path` never restarted. A job in a child was refused though it had its own attempt or launch.

**Cause.** The launcher's own children were taken for a program's, and the number was compared whatever the user had named.

**Fix.** It counts only within a task, and only if there is no such name. Without one, a restarted parent that has made fewer helpers is still refused, with that remedy: it looks just like SA8.

**Test.** `python/tests/test_identity_sweeps.py`, `test_but_not_if_each_trial_is_named`. It was not run on the old code, on which the bug's script failed. SC5 was checked by its script alone.

**Cost.** None.
