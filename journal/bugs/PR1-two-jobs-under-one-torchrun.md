# PR1: Two jobs under one torchrun are summed together

**State:** mended.

**Found by.** The testing of public bug reports' situations.

**How it showed.** Each node's workers gave `init_process_group` a file of their own. The sums were 201 and 102, for 3 and 300, with status 0.

**Cause.** Under an elastic torchrun the rendezvous dropped the store that it was given for the agents'.

**Fix.** It moves only from the lent store, and only if the caller has put no prefix on that. See [who-is-in-a-job.md](../who-is-in-a-job.md).

**Test.** `python/tests/launchers.py`, `test_two_jobs_that_one_launchers_ranks_make_at_once_have_their_own_sums`.

**Cost.** Up to six more requests to PyTorch's store for each rank.
