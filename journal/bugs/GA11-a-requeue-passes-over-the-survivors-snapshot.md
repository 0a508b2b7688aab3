# GA11: A requeue passes over the survivor's snapshot

**State:** mended.

**Found by.** A tester, who had been asked to break the fixes up to 5308d6aa.

**How it showed.** A named run with a spare lost a host, and its scheduler cancelled it half a second later. The requeue, on the survivor and a new host, began at step 0. So did one whose old host had been the first to be told to end. c39960d5 resumes both.

**Cause.** Since 16a1fd0b a launcher marked its copies as left if it exited while others *could* go on. Mostly they do not, since the scheduler is ending them too.

**Fix.** That mark is undone. Copies are marked only once a job has loaded the run without their host, and the plan no longer counts it among the keepers, which is also when a drained host may exit. So a requeue that has any host of that job resumes.

**Test.** `test_ga11_` in `python/tests/test_snapshot_descent.py`.

**Cost.** [TR3](TR3-a-spare-keeps-a-finished-runs-snapshot.md) is open again for a host whose launcher was told to end or gave up before it heard of such a job.
