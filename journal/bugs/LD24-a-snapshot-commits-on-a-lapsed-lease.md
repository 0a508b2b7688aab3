# LD24: A snapshot commits on a lapsed lease

**State:** mended.

**Found by.** The following up of leads.

**How it showed.** With a slow `state_dict`, a snapshot committed over a second after the leases had lapsed. No harm was seen.

**Cause.** The lease was checked before the state was saved.

**Fix.** It is checked again just before the record is written.

**Test.** `python/tests/test_snapshot_hosts.py`, `test_no_snapshot_commits_on_a_lease_that_lapsed_while_the_state_was_saved`.

**Cost.** None.
