# CF1, SG2 and VF2: Two ranks on different threads of one process are refused

**State:** partly mended, for a job of one process or one that has a `GRAYWIRE_ATTEMPT`. The fix of [SB6](SB6-two-threads-trials-are-summed.md) caused it.

**Found by.** A reading of that fix.

**How it showed.** One rank was the main thread, and the other a thread with `variables={"RANK": "1"}`. Both were told that they were in different threads of their programs. `7c2265bb` started them.

**Cause.** Each caller's function was running beside the other, as it is with two trials.

**Fix.** Threads of one process are not compared. At first any caller that gave a `RANK` of its own was excused, and the testing of that fix summed two such trials (SG2). Nor are those of a job that has an attempt, since [a name overrides every guess](../counting-runs.md#a-name-overrides-every-guess).

**Test.** `python/tests/test_identity_sweeps.py`, `test_but_one_jobs_ranks_may_be_any_threads_of_a_process`. For SG2, `test_so_are_they_if_each_gives_a_rank_that_the_environment_lacks`, which sums 1001 without the fix. With a name, `test_cf1_and_they_may_be_any_threads_of_several_processes` in `test_counted_runs.py`. Expected to fail, with none: `test_known_issue_or_of_several_processes`, which `7c2265bb` passes.

**Cost.** None. Several processes that each hold ranks in different functions are still refused (VF2). So is one script in which one rank joins from an event loop's thread while another has such a thread idle. The error advises `GRAYWIRE_ATTEMPT`, which starts them.
