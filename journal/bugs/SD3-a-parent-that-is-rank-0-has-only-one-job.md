# SD3: A parent that is rank 0 can have only one job

**State:** mended.

**Found by.** A fourth testing of starts.

**How it showed.** It spawned rank 1 afresh for each job, and the second was refused. `7c2265bb` started it.

**Cause.** The new child had had fewer jobs, as a restarted sweep has.

**Fix.** A process and its own child or grandchild need not have had as many jobs, if neither has had an error and they call from different places. The parent has chosen where its child begins.

**Test.** `python/tests/test_identity_sweeps.py`, `test_a_rank_may_start_the_others_afresh_for_each_job`.

**Cost.** A parent that sends a new child to another trial than its own is believed.
