# ST3: A second static torchrun evicts a healthy rank

**State:** mended.

**Found by.** The testing of starts.

**How it showed.** Its node 1 was welcomed at the first job's next recovery, and summed.

**Cause.** Any knock was taken.

**Fix.** A newcomer knocks only if its agent, program and count of jobs fit those of its rank's first process. At a start, the nodes' scripts must have one name. See [who-is-in-a-job.md](../who-is-in-a-job.md).

**Test.** `python/tests/test_identity_agents.py`, `test_a_second_static_torchrun_takes_no_rank_of_a_job_that_recovers`, and `test_the_halves_of_two_static_runs_are_refused`.

**Cost.** An agent that is started again, or nodes with different scripts, need a `GRAYWIRE_LAUNCH`.
