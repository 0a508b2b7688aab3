# SC14: A task with several ranks is refused

**State:** mended.

**Found by.** The testing of the fixes for sweeps.

**How it showed.** One task for each node started its ranks with `--local_rank 0` and `1`. Gloo and `7c2265bb` start that.

**Cause.** Only the launcher's own numbers were excused.

**Fix.** In a job that has more ranks than tasks, one script may have any arguments while the wrappers are in step.

**Test.** `python/tests/test_identity_sweeps.py`, `test_a_tasks_several_ranks_may_each_have_arguments_of_their_own`. It was not run on the old code, on which the bug's script failed.

**Cost.** Two such jobs that run side by side need stores of their own, as with Gloo.
