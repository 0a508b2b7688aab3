# J16: A snapshot's transfer ignores the group's timeout

**State:** mended.

**Found by.** The testing of `train`.

**How it showed.** A host was paused while pieces travelled. With timeouts of 3 s, the other raised after 304 s.

**Cause.** Transfers had the communicator's own deadline, counted from before the step.

**Fix.** The wait for each piece is limited by the default group's timeout or the join timeout, whichever is longer. The time that it travels during a step does not count. The same case now raises after 10 s, its failed recovery included.

**Test.** `python/tests/test_snapshot_hosts.py`, `test_the_wait_for_a_piece_ends_with_the_groups_timeout`.

**Cost.** A piece, of up to 256 MiB, must arrive within that time of the one before it.
