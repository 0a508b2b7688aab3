# KN5 and BU2: A second set of processes commits a step again, if the store has lost the first

**State:** impossible.

**Found by.** The model of views.

**How it showed.** A full set of new processes had a running job's launch and an empty store. Both sets committed one step.

**Cause.** The new ones cannot learn of the old.

**Fix.** None exists. All that they can read is what a job's first processes read: the same variables, and an empty store. To refuse them is to refuse every start. Suppose that a start with an empty store goes ahead within some time. The new set then does so here. The old set cannot tell this from a store that is merely down, so either it stops within that time of
losing any store, or both commit. A lease is therefore the only remedy.

**An attempt.** [A trial](../designs/store-lease.py) put a lease of 3 s around real ranks in namespaces.

| Case | The first set | The second |
|---|---|---|
| This bug | Stops | Commits |
| KN6 | Stops | Commits |
| Only the store is lost | Stops, though it is healthy | |
| KN6, and the first set is paused after it has looked at its lease | Commits | Commits |

Every start also waited 3.5 s, since an empty store shows no lease. The last row is the trial's, which looks before a call: a look at the commit would narrow that gap, and still rest on clocks. The third row is any lease's.
The store lives on the master by default, so the loss of that one machine would stop the survivors, and their shrink too. That is an ordinary fault, and this bug needs a launch that is used twice as well. So the lease was not kept.

What could be done is that no launcher gives two starts one identity by itself, which [BU3](BU3-two-jobs-with-one-identity.md) records.

**Test.** `python/tests/test_second_jobs.py`, `test_a_second_set_of_processes_does_not_commit_a_step_again`. It passes if the store has kept its disk, and is expected to fail with an empty one.

**Cost.** It takes a launch that is used twice, and the loss of the store. `docs/guarantees.md` has the limit.
