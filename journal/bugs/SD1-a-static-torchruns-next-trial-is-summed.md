# SD1 and SE4: A static torchrun's next trial is summed with the last

**State:** partly mended.

**Found by.** A fourth testing of starts.

**How it showed.** Each node ran one torchrun for each `--lr`. The first trial failed on node 1 before its `init`, and that node's second was summed with node 0's first.

**Cause.** A static rendezvous takes any agent, and only the scripts' names were compared.

**Fix.** No agent starts a worker until all have come. So an agent that is younger than another's worker has taken someone's place, and their arguments are then compared too. The testing of the fixes of starts found that `seed=1` passed for node 1's own number (SE4), so a number must now be named as that. To compare them always would refuse nodes that each have their own paths. Trials that differ only in a variable or a file are still missed, as in [BU3](BU3-two-jobs-with-one-identity.md), and so is a late agent whose clock is slow by more than its lateness.

**Test.** `python/tests/test_identity_sweeps.py`, `test_a_static_torchruns_next_trial_does_not_take_the_place_of_one_that_failed`. Expected to fail: `test_known_issue_static_torchruns_that_differ_in_a_variable_are_two_runs`.

**Cost.** Nodes with different arguments need a `GRAYWIRE_LAUNCH` if their clocks differ by more than torchrun takes to start. That was shown with 60 s (SE2), and is open: `test_known_issue_static_nodes_with_other_arguments_and_clocks_are_one_job` is expected to fail. Ages that are exchanged in one round trip would need no clocks, and have not been tried.
