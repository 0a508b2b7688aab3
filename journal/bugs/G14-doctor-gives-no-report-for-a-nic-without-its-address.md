# G14: `doctor` gives no report if a NIC has lost its address

**State:** open.

**Found by.** The testing of the operator's tools, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Other broken promise.** D58. A job runs there. `doctor` exits with 2 on that host, and the others say that it "did not arrive".

*Cause.* `crates/doctor/src/lib.rs:65` calls `choose`. *Fix.* Call `choose_with_dead`.

**Test.** `audit/repros/operator/G14-doctor-gives-no-report-for-a-nic-without-its-address.py`.
