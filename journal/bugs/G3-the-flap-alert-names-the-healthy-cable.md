# G3: `LinkFlaps` names the healthy cable

**State:** open.

**Found by.** The testing of the operator's tools, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Wrong report.** D278. A host's one rank uses two NICs. `node2:nic1` flaps three times, and `nic_reroutes_total` is 3 for `node2:nic0`. The runbook says to change the named cable.

*Cause.* A rank's totals get its preferred NIC's labels (`tools/console/src/metrics.rs:189`). *Fix.* Count by link. *Elsewhere.* Every `nic_` counter.

**Test.** `audit/repros/operator/G3-the-flap-alert-names-the-healthy-cable.py`.
