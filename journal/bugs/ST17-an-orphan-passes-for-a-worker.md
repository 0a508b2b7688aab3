# ST17: An orphan passes for the new round's worker

**State:** mended.

**Found by.** The testing of starts.

**How it showed.** torchrun was its container's first process, and adopted a worker that had outlived its shell. That was summed into the next round.

**Cause.** It was enough that the agent was an ancestor.

**Fix.** The agent must be the parent of the head of the worker's session.

**Test.** `python/tests/test_identity_agents.py`, `test_a_restart_is_a_new_job_though_a_worker_has_outlived_its_wrapper`.

**Cost.** None.
