# X9711: One start with a wrong launch, on an empty store, bars every replacement

**State:** mended.

**Found by.** An independent tester of that fix, with real processes.

**How it shows.** The store has lost its disk. Before the survivors refill it, a process starts with another launch, or with only the job's `GRAYWIRE_JOB`. The survivors stay away from the store, and the right replacement is refused. Give the store an empty disk again.

**Cause.** That process has claimed the launch, which is just what the first rank of the job's next run does.

**What was weighed.** The survivors could refill a store that has no other list of ranks. But a rank that lingers would then bar the next run as it gathers. It was not built.

**Test.** `python/tests/test_attempts.py`, `test_a_start_with_a_wrong_launch_does_not_keep_the_right_one_out_of_an_empty_store`, which is expected to fail.

**In the end.** No launch is claimed any more, since each has its own part of the store. The test is in `test_restarts.py`. See [launch-identity.md](../launch-identity.md).
