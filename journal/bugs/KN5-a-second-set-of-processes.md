# KN5 and BU2: A second set of processes commits a step again, if the store has lost the first

**State:** impossible.

**Found by.** The model of views.

**How it showed.** A full set of new processes had a running job's launch and an empty store. Both sets committed one step.

**Cause.** The new ones cannot learn of the old.

**Fix.** None exists. All that they can read is what a job's first processes read: the same variables, and an empty store. To refuse them is to refuse every start. The old ones could stop whenever the store is away, but healthy steps are promised to go on then. Such a lease would also make every start wait for it to lapse, since an empty store shows no lease. It was not built. What could be done is that no launcher gives two starts one identity by itself, which [BU3](BU3-two-jobs-with-one-identity.md) records.

**Test.** `python/tests/test_second_jobs.py`, `test_a_second_set_of_processes_does_not_commit_a_step_again`. It passes if the store has kept its disk, and is expected to fail with an empty one.

**Cost.** It takes a launch that is used twice, and the loss of the store. `docs/guarantees.md` has the limit.
