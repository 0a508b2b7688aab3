# Q1, E1: The 30 s after SIGTERM last 0.05 s

**State:** mended.

**Found by.** The testing of the launcher, on `7c2265bb`.

**How it showed.** Ranks whose handler needs 2 s to write a checkpoint were killed 0.01 s after the signal, and the launcher exited with 1.

**Cause.** The launcher reported that it was leaving, and signalled PyTorch's store too. Either made the leader end the job, and a new plan kills the ranks.

**Fix.** While ranks have been asked to end, their launcher follows no plan, reports no exit, spares the store and keeps their lease. It waits for their whole process groups. Other hosts' ranks then get `SIGTERM` and 30 s too, since a preemption reaches hosts in turn.

**Test.** `test_ranks_have_time_to_save_after_a_signal`, in `test_run_scripts.py`. `test_a_preemption_that_reaches_hosts_in_turn_cuts_no_save_short`, in `test_run_plans.py`.

**Cost.** If ranks catch `SIGTERM` and do not exit, the spare takes over up to 60 s after the signal. A host that is cut off during its 30 s may still begin steps.
