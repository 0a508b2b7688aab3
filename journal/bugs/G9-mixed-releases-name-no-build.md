# G9: Mixed releases name no build

**State:** open.

**Found by.** The testing of the operator's tools, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Other broken promise.** D60. If one host still has `c8ec037e`, all ranks wait out the join timeout, and blame the key or launch.

*Cause, by reading.* The launch now chooses the part of the store (`crates/join/src/bootstrap.rs:133`), so they never meet. *Fix.* Look for the last release's claims too.

**Test.** `audit/repros/operator/G9-mixed-releases-name-no-build.py`.
