# X7603: The late closes of ranks that were replaced disturb the healthy job

**State:** mended. It is what remained of [X6217](X6217-a-superseded-ranks-late-close-fences-the-new-job.md) when only some ranks are replaced.

**Found by.** An independent tester of that fix, with real processes.

**How it showed.** Two hosts, which hold most of a communicator's deciders, are cut off together from the rest and from the store. Each `recover` that times out there closes an epoch. They are replaced, and the job runs well in an earlier epoch than theirs.
When they reach the store again they write those closes. Then the healthy ranks are `Fenced` until they `resync`, or steps fail with the old ranks' causes. No sum is wrong. It does not happen if the old processes are ended first.

**Cause.** `is_by_former_job` (`predecessors.rs`) keeps out a replaced process's records only once every member has been replaced in one epoch. Until then they are taken to be needed for catching up, though the members that are left never had those closes.

**Fix.** Once a member knows that its epoch's join has committed, no member can be ahead of it. It then postpones every record whose writer had been replaced before that epoch began, and reads those when the epoch has ended for a reason of its own (`must_postpone`).
They are not thrown away, since a later replacement reads them in the log and goes ahead by them.
A member that has voted for the join, and takes such a close before it hears of the commit, first writes that the epoch has to end. Otherwise those who had heard would stay behind until a deadline.

**Test.** `crates/engine/tests/job/restarts.rs`: `the_late_closes_of_a_replaced_rack_do_not_disturb_the_job` and the two after it.

**Cost.** The postponed records are kept until the epoch ends. If they come within the one round trip in which a join commits, that recovery has to be repeated.
