# BU3 and SA8: Two jobs with one identity are summed

**State:** partly mended.

**Found by.** The review of the journal, and a second testing of starts.

**How it showed.** Two jobs were summed if they shared a `GRAYWIRE_LAUNCH` or a store of PyTorch's that was started by hand, if a wrapper ran one command twice, or if a restarted sweep ran each trial in a child.

**Cause.** A given launch replaced the launcher's name. Variables and children's numbers were not compared, since they differ between the ranks of healthy jobs too.

**Fix.** Ranks of two `srun`s, `mpirun`s or lone torchruns no longer mix, though they have one launch. A wrapper's variables and a child's number now count when one task has started more programs than another, which mends SA8.
[Trials that look alike](../trials-that-look-alike.md) has the rule, and shows that these cannot be told from one job:

- One launch or one store, by hand, and two static torchruns of one script that start together on one port.
- One command with the same variables that a wrapper runs twice, and the next child of a parent whose last has failed. Both are how a supervisor replaces a rank.
- Two `mpirun`s of version 5 across machines, with one host name, process id, key and `MASTER_ADDR`.

These differ, but are still missed: variables whose wrapper is hidden by a container, by `exec` (which `bash -c` uses for its last command), or by having the command as its own last arguments; and a sweep over a variable whose name is that of a place, such as `GPUS`.

**Test.** `python/tests/test_identity_sweeps.py`, and `test_a_step_waits_for_its_own_rank_though_another_has_its_launch`. Expected to fail: `test_known_issue_trials_that_differ_only_in_a_file_are_two_jobs`.

**Cost.** A wrapper that changes a variable at each restart, or that gives ranks random values and runs unequal programs first, needs `GRAYWIRE_LAUNCH`. A wrapped rank makes one more claim.
