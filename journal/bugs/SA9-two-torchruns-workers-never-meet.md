# SA9: Workers of two torchruns never meet at a store of their own

**State:** partly mended.

**Found by.** A second testing of starts, after the rule had landed.

**How it showed.** Each worker of one torchrun made a job with one of another's. They timed out, where Gloo starts.

**Cause.** Each torchrun's round was part of the name under which they met.

**Fix.** At such a store, the worker of a lone or static agent leaves the round out of the name, and must see its agent instead. A replacement must still be of its predecessor's attempt.
An elastic torchrun of several nodes keeps the round in the name, since a paused agent of an earlier round would vouch for its worker. Its workers can make such a job as a side group.

**Test.** `python/tests/test_identity_groups.py`, `test_the_workers_of_two_torchruns_may_make_jobs_at_stores_of_their_own`. Expected to fail: `test_known_issue_an_elastic_torchruns_worker_meets_another_launchers_rank`.

**Cost.** None.
