# LD13: A preempted host counts as finished

**State:** mended.

**Found by.** The following up of other tests' suspicions, on `7c2265bb`.

**How it showed.** A rank exited with 0 on `SIGTERM`, just before its launcher got that. The job stood beside a spare.

**Cause.** A host whose ranks had all exited with 0 was done, whatever came later.

**Fix.** An exit from inside `train` is not done. It ends the job once its launcher leaves or is silent, or another rank begins a recovery. Taking it for a failure at once would have restarted every script that stops early by `sys.exit` in a step.

**Test.** `test_a_rank_that_exits_with_0_inside_train_has_not_finished`, in `test_run_plans.py`.

**Cost.** None is known.
