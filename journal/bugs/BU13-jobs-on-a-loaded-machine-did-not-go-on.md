# BU13: Three jobs on a loaded machine did not go on

**State:** open. A later stall of `groups-etcd` was put down to [CE3](CE3-a-damaged-entry-stops-a-client-for-good.md), which is mended, and may have been this one too.

**Found by.** A reading of the journal.

**How it showed.** `groups-wide`, `groups-etcd` and `types-fabric` once made no call in 25 s, on 32 cores with a load of 50 to 150.

**Cause.** Not traced. [I3](I3-subgroup-loop-stands-for-a-join-timeout.md) would explain the first two. Other trials of those runs stalled because Python took a join's timeout to start.

**Fix.** None of its own.

**Test.** None shows it. All three held with seed 330217, through 85 faults. At `9bd2e6a9`, on four crowded cores, `groups-etcd` went on in six runs of six with seed 630002.
So did two runs that repeated that seed's round for 150 s, with 392 faults in all: a pause, a kill, a damaged member of etcd, and old disks as the replacement starts.
A test of a stall that cannot be made would pass, so none is expected to fail.

**Cost.** None.
