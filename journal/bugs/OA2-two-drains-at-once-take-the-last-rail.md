# OA2: Two drains at once take the last rail

**State:** open.

**Found by.** The testing of the operator's tools, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Needless failure.** D56. With separate subnets, drain `node0:nic0` and `node1:nic1` in parallel. Both exit with 0, at the first try each time. Pull both cables, and the job stops. For one server's two links both commands exit with 1, but both drains stand (seen once).

*Cause.* `drain.rs:39` checks a survey from before the order, and `tell` never checks again.
*Fix.* Have one rank decide orders in turn; or check again once all observers have the order, and withdraw it on any failure.

**Test.** `audit/repros/operator/OA2-two-drains-at-once-take-the-last-rail.py`.
