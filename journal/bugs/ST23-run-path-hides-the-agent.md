# ST23: `--run-path` hides a living agent

**State:** mended.

**Found by.** The testing of starts.

**How it showed.** A static torchrun with restarts never started.

**Cause.** Its workers share its session.

**Fix.** The agent is the parent of the worker's task, in either session.

**Test.** `python/tests/test_identity_agents.py`, `test_an_agent_that_shares_its_workers_session_is_seen`.

**Cost.** None.
