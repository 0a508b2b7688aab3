# BU3 and SA8: Two jobs with one identity are summed

**State:** partly mended.

**Found by.** The review of the journal, and a second testing of starts.

**How it showed.** Two jobs were summed if they shared a `GRAYWIRE_LAUNCH` or a store of PyTorch's that was started by hand, or if a wrapper ran one command twice.

**Cause.** A given launch replaced the launcher's name. In the other cases there is no second name.

**Fix.** Ranks of two `srun`s, `mpirun`s or lone torchruns no longer mix, though they have one launch. These are open:

- One launch or one store, by hand. Nothing differs that does not also differ between one job's ranks.
- One command that a wrapper runs twice, or a child of `multiprocessing` for each trial. Both are also how a supervisor replaces a rank. Variables, and the children's numbers, were weighed as evidence, and differ between the ranks of healthy jobs.
- Two static torchruns of one script that start together on one port.
- Two `mpirun`s of version 5 across machines, with one host name, process id, key and `MASTER_ADDR`.

**Test.** `python/tests/test_identity_names.py`, `test_a_step_waits_for_its_own_rank_though_another_has_its_launch`. Expected to fail: `test_known_issue_trials_that_differ_only_in_a_variable_are_two_jobs` and `test_known_issue_a_child_for_each_trial_is_counted`.

**Cost.** Each open case needs a `GRAYWIRE_ATTEMPT` or a launch of its own.
