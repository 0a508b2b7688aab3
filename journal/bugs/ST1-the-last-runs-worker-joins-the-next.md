# ST1: A killed torchrun's worker joins the next run

**State:** mended.

**Found by.** The testing of starts.

**How it showed.** The agents were killed while a worker loaded its data. It was summed into the next run: 1001 for 2.

**Cause.** A worker needed its agent only with restarts and several nodes, and the round's name was the port.

**Fix.** A static worker always needs its agent, and that agent's connection to the store must not have been closed. A lone agent's round is named by its folder.

**Test.** `python/tests/test_identity_agents.py`, `test_a_worker_of_the_last_static_run_joins_nothing`.

**Cost.** A static agent that is hidden needs a `GRAYWIRE_LAUNCH`. If the first node loses power, the others' connections stay open, and that is not seen.
