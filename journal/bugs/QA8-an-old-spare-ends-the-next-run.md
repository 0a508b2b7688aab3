# QA8: A spare that missed a run's end fails the next run

**State:** mended.

**Found by.** The testing of the redesigned launcher, on `f9d14e79`.

**How it showed.** The same command was run again, and exited with 1 before any rank began.

**Cause.** The new launchers adopted the spare's plan, in which every host was lost.

**Fix.** If no host of the plan's job is there, nor a quorum of its launchers, only what leads to its snapshots is adopted.

**Test.** `test_a_spare_that_missed_the_end_does_not_end_the_next_run`, in `test_run_plans.py`.

**Cost.** A run that loses all those launchers at once counts its restarts from 0.
