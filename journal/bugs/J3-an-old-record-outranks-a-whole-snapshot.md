# J3, Q9, J15: An old record outranks a whole snapshot

**State:** mended.

**Found by.** The testing of `train`, and of the launcher.

**How it showed.** A named run moved to other hosts and began from a checkpoint. When an old host took a lost one's place, it went back to step 80, for 115. A host that had died just after writing a record sent it to step 0, in 31 of 573 aimed restarts.

**Cause.** A recovery took the record with the highest serial, though serials begin again at `start`. If that record's pieces were gone, it erased everything.

**Fix.** Records have no serial. All are gathered and tried by their step, the furthest first, until one's pieces are all found. [The design](../life-of-snapshots.md).

**Test.** `python/tests/test_snapshot_oracle.py`, and `python/tests/test_snapshot_hosts.py`, `test_a_start_on_too_few_of_the_hosts_says_so_and_erases_nothing`.

**Cost.** Each rank reads all of its host's records in a recovery.
