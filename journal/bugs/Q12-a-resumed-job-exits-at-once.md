# Q12: A suspended job exits when it is resumed

**State:** mended.

**Found by.** The testing of the launcher, on `7c2265bb`.

**How it showed.** After a pause longer than `join_timeout`, every launcher exited with 1.

**Cause.** The pause counted as time without a quorum.

**Fix.** Silence and timeouts use a clock to which a turn adds at most 0.25 s. Leases keep the real one.

**Test.** `test_a_suspension_longer_than_the_join_timeout_is_no_fault`, in `test_run_peers.py`.

**Cost.** None is known.
