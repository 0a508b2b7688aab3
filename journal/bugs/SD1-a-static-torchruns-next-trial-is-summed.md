# SD1, SE2, SE4, SG1 and SG3: A static torchrun's next trial is summed with the last

**State:** partly mended.

**Found by.** A fourth testing of starts.

**How it showed.** Each node ran one torchrun for each `--lr`. The first trial failed on node 1 before its `init`, and that node's second was summed with node 0's first.

**Cause.** A static rendezvous takes any agent, and only the scripts' names were compared.

**Fix.** No agent starts a worker until all have come. So an agent that is younger than another's worker has taken someone's place. Its arguments are then compared too. That refusal is kept at the store, since the testing of this fix found that `--max-restarts` made the workers young again, and they were summed (SG1).
The testing of the fixes of starts found that `seed=1` passed for node 1's own number (SE4), so a number must now be named as that.

The ages were at first compared by two calendars, which refused a healthy job whose clocks were 60 s apart (SE2). Rank 0 now asks all ranks again if their agents differ. All are polling by then, so that round is brief, and it bounds when each age was taken.
A calendar counts only if it lies within the round. The agents' store could not give the order, since a late agent writes over its predecessor's record.

**A failed attempt.** A late agent's variables were compared too, less those that place it. That refused a node which was started again from a new `ssh` session (SG3), and was undone. A list of sessions' variables would never be complete.

**A word in place of evidence.** A late agent that differs only in a file or a variable is also one that has been started again, which Gloo allows. While the others' first workers have had no job, it is now refused whatever it runs, and a retry needs a `GRAYWIRE_ATTEMPT`.

**What is left.** After a job, or a restart of the workers, a late agent with the others' arguments is still let in. That is how a node comes back when its container is restarted.
Two nodes that start different trials at the same time are also one job whose nodes each have their own paths. A loop that goes on after the refusal comes to that, a trial apart. To refuse either would refuse its healthy twin, as in [BU3](BU3-two-jobs-with-one-identity.md).
A late agent with a wrong clock is missed if it is late by less than the round.

To allow [only one unnamed job at a store](../trials-that-look-alike.md#one-unnamed-job-at-a-store) does not mend the rest, since what is summed is the store's first job.

**Test.** `python/tests/test_identity_sweeps.py`, `test_a_static_torchruns_next_trial_does_not_take_the_place_of_one_that_failed`, whose last case is the healthy twin, with a name. Also `test_nor_when_the_refused_workers_have_been_started_again` and `test_an_agent_is_found_late_whatever_its_clock`. The first of those is SG1's, and sums 1001 without the fix. For SG3, `test_a_static_node_may_be_started_again_from_another_login`, which now has a name too.
`python/tests/test_identity_agents.py`, `test_static_nodes_with_other_arguments_and_clocks_are_one_job`.

**Cost.** One more round of polls, of at most 0.25 s each, in the first start of several static agents, or when they differ. An agent that is started again needs a name before the first job, or if its arguments are not the others'.
