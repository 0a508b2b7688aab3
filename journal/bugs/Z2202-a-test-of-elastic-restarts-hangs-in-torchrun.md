# Z2202: A test of elastic restarts can hang inside torchrun

**State:** mended.

**How it showed.** `test_an_elastic_restart_joins_no_worker_of_a_lost_agent[9-late]` ran out of its 120 s once, in a full run. The kept agent still had its first worker, which never imports Graywire,
and the spare agent was still in torchrun's rendezvous. The test then passed 24 times of 24, eight at once.

**Likely cause.** The test lets an agent's heartbeat lapse after 5 s, and agents beat every 2 s. If the kept agent lapses with the lost one, torchrun opens a new round. The spare waits there, and the kept agent sees nobody on the waiting list.
Three plain agents, with no Graywire, hung in that way when the kept one was paused for 6 s, and restarted when it was not. Nothing shows that the failing run had such a pause.

**Fix.** The two healthy agents date their heartbeats a day ahead, so only the struck agent's can lapse. The fault, the 5 s, the workers and the assertion are the same.
With the kept agent paused for 9 s at the fault, the old test hung and the new one passed.

**Test.** That one, in `python/tests/test_launches.py`.
