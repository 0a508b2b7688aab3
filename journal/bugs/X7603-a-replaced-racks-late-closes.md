# X7603: The late closes of ranks that were replaced disturb the healthy job

**State:** open. It is what remains of [X6217](X6217-a-superseded-ranks-late-close-fences-the-new-job.md) when only some ranks are replaced.

**Found by.** An independent tester of that fix, with real processes.

**How it shows.** Two hosts, which hold most of a communicator's deciders, are cut off together from the rest and from the store. Each `recover` that times out there closes an epoch. They are replaced, and the job runs well in an earlier epoch than theirs.
When they reach the store again they write those closes. Then the healthy ranks are `Fenced` until they `resync`, or steps fail with the old ranks' causes. No sum is wrong. It does not happen if the old processes are ended first.

**Cause.** `is_by_former_job` (`predecessors.rs`) keeps out a replaced process's records only once every member has been replaced in one epoch. Until then they are taken to be needed for catching up, though the members that are left never had those closes.

**Fix.** None has been tried. One could ignore a record whose writer had been replaced before the epoch began, once that epoch's join has committed, as `is_fit` does for what a rank is told.

**Test.** `crates/engine/tests/job/restarts.rs`: `known_issue_the_late_closes_of_a_replaced_rack_disturb_the_job`.
