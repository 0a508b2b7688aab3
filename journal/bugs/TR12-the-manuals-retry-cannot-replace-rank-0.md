# TR12: The manual's retry cannot replace rank 0

**State:** open.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** Under PyTorch's backend with no `GRAYWIRE_STORE`, a wrapper started rank 0 again. It waited at a new store of PyTorch's, the survivors waited for it, and all timed out.

**Cause.** The way to the job's store and key is in PyTorch's store, which ends with rank 0.

**Fix.** None was built. To leave PyTorch's store out, as with `GRAYWIRE_STORE`, would break the Gloo groups of every named job. The survivors could instead connect to the new store and announce the job there. They would need its prefixes, which PyTorch does not show, and the first rank 0's card.

**Test.** Expected to fail: `test_known_issue_a_retry_replaces_the_rank_0_that_served_pytorchs_store`, in `python/tests/test_counted_runs.py`.

**Cost.** Set `GRAYWIRE_STORE`, or use `graywire.run`.
