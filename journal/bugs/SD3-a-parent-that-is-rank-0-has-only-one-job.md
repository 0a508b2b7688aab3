# SD3 and SE7: A parent that is rank 0 can have only one job

**State:** open. Its fix caused SE7, a wrong sum, and was undone.

**Found by.** A fourth testing of starts.

**How it showed.** It spawned rank 1 afresh for each job, and the second was refused. `7c2265bb` started it.

**Cause.** The new child had had fewer jobs, as a restarted sweep has.

**Fix.** None. A parent and its own child were excused from having had as many jobs. The testing of the fixes of starts then killed a worker between two jobs, and its successor's first job was summed with the parent's second (SE7). Those are the same processes and calls as the healthy program's. A `GRAYWIRE_ATTEMPT` for each job starts it.

**Test.** Expected to fail: `python/tests/test_identity_sweeps.py`, `test_known_issue_a_rank_may_start_the_others_afresh_for_each_job`.
