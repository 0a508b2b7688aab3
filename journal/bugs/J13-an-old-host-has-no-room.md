# J13, Q4: A host that returns with old snapshots has no room, and all are erased

**State:** mended.

**Found by.** The testing of `train`, and of the launcher.

**How it showed.** A named run went from hosts AB to AC to AB, with 1.3 times the documented room. The third start was refused, and A had no snapshot left. A spare with a full memory did the same.

**Cause.** A recovery took new pieces before it dropped old ones, and the refusal erased the good copy.

**Fix.** Once a snapshot is known to be whole, each rank drops the other pieces of its lineage, and only then are keepers chosen, among the hosts that have room.

**Test.** `python/tests/test_snapshot_hosts.py`, `test_other_hosts_keep_the_copies_of_a_spare_that_is_full`, and `python/tests/test_snapshot_oracle.py`.

**Cost.** Two more collectives in a recovery.
