# SA9: Workers of two torchruns never meet at a store of their own

**State:** mended.

**Found by.** A second testing of starts.

**How it showed.** Each worker of one torchrun made a job with one of another's. They timed out, where Gloo starts.

**Cause.** Each torchrun's round was part of the name under which they met.

**Fix.** At such a store a worker leaves the round out of the name, and must see its agent instead. An elastic agent may be paused and given up, so its worker also reads the agents' rendezvous before it answers, and again before it joins. A replacement must still be of its predecessor's attempt.

**Test.** `python/tests/test_identity_groups.py`: `test_the_workers_of_two_torchruns_may_make_jobs_at_stores_of_their_own`, and its last two tests.

**Cost.** Two more reads of that rendezvous, for each such worker.
