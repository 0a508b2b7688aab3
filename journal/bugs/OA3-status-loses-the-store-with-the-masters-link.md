# OA3: `status` and `drain` lose the store with the master's link

**State:** open.

**Found by.** The testing of the operator's tools, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Wrong report.** D55, D104, beside D230. `MASTER_ADDR` is on `node0:nic0`, which dies. The job steps on. On other hosts `status` says that the store does not answer, and `drain node0:nic0` exits with 2: "none of this job's access links".

*Cause.* `describe_store` (`crates/control/src/listener.rs:117`) hands over one address, and not the other rails'. *Fix.* Hand over all that the rank knows.

**Test.** `audit/repros/operator/OA3-status-loses-the-store-with-the-masters-link.py`.
