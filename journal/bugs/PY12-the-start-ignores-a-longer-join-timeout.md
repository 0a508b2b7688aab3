# PY12: The start ignores a longer join timeout

**State:** mended.

**Found by.** The testing of clients.

**How it showed.** With a `timeout` of 3 s and a join timeout of 60, a replacement gave up after 3.

**Cause.** The rendezvous was given only the first.

**Fix.** It is given the longer.

**Test.** `python/tests/test_identity_groups.py`, `test_a_replacement_waits_for_the_join_timeout_if_that_is_the_longer`.

**Cost.** None.
