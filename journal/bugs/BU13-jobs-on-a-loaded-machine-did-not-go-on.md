# BU13: Three jobs on a loaded machine did not go on

**State:** open. It has not been seen again.

**Found by.** A reading of the journal.

**How it showed.** `groups-wide`, `groups-etcd` and `types-fabric` once made no call in 25 s, on 32 cores with a load of 50 to 150.

**Cause.** Not traced. [I3](I3-subgroup-loop-stands-for-a-join-timeout.md) would explain the first two. Other trials of those runs stalled because Python took a join's timeout to start.

**Fix.** None of its own.

**Test.** None shows it. All three held with seed 330217, through 85 faults.

**Cost.** None.
