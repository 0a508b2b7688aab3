# BU3 and SA8: Two jobs with one identity are summed

**State:** partly mended.

**Found by.** The review of the journal, and a second testing of starts.

**How it showed.** Two jobs were summed if they shared a `GRAYWIRE_LAUNCH` or a store of PyTorch's that was started by hand, if a wrapper ran one command twice, or if a restarted sweep ran each trial in a child.

**Cause.** A given launch replaced the launcher's name. Variables and children's numbers were not compared, since they differ between the ranks of healthy jobs too.

**Fix.** Ranks of two `srun`s, `mpirun`s or lone torchruns no longer mix, though they have one launch. A rank is kept from one that has a variable which its own task gave to another run. A child's number counts when one parent has been started again, which mends SA8.
A wrapper's next trial used to take the place of a rank that was killed in mid-trial, where Gloo was right. A new process now [joins old ones only on someone's word](../uninvited.md).
[Trials that look alike](../trials-that-look-alike.md) has the rule, and shows that these cannot be told from one job:

- One launch or one store, by hand, and two static torchruns of one script that start together on one port.
- One command with the same variables that a wrapper runs twice, if the first ended on one rank before it had imported Graywire, or the next child of a parent, if the first began no start. Any later end is now [counted](../counting-runs.md).
  An earlier one leaves only page faults, and so does a download on rank 0, so to ask for a word there would refuse a most common script. That was not built.
- A trial that differs only in a variable, and ends before it has imported Graywire. So does a wrapper's preparation on one rank.
- Children that run trials side by side, since one may be a helper. A `fold1.yaml` on rank 1 whose trial 0 took too few page faults to be noticed.
- Two `mpirun`s of version 5 across machines, with one host name, process id, key and `MASTER_ADDR`.

These differ, but are still missed: the variables of a container, which cannot see its wrapper, and one that a later trial only adds. A container keeps no note of the last trial, so its `SEED=1` beside another's `SEED=2` is also a job with a seed for each rank. A variable that only one rank has is also a retry with more logging. SC6's children side by side are also a job's child beside a helper, which the parents have made in either order.

To allow [only one unnamed job at a store](../trials-that-look-alike.md#one-unnamed-job-at-a-store) does not mend the rest, since what is summed is the store's first job.

**Test.** `python/tests/test_uninvited.py`, `python/tests/test_identity_sweeps.py`, and `test_a_step_waits_for_its_own_rank_though_another_has_its_launch`. Expected to fail: `test_known_issue_trials_that_differ_only_in_a_file_are_two_jobs` and `test_known_issue_a_trial_that_fails_before_its_import_is_not_summed_with_the_next`.

**Cost.** A wrapper that restarts a rank needs a `GRAYWIRE_ATTEMPT`. One that does so with a new value of a variable that all ranks share, such as `TRY=2`, needs `GRAYWIRE_LAUNCH`. A wrapped rank makes one more claim, and leaves a small file until another task starts.
