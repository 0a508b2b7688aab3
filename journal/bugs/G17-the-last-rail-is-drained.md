# G17: The last rail is drained if each rank lists only its own NIC

**State:** open.

**Found by.** The testing of the operator's tools, at `7c2265bb`, whose lines are cited. No fix has been tried.

D56. Both drained links then carry the payload.
*Cause.* With one interface `rail_bits` is `None` (`crates/graywire/src/driver/start.rs:276`), so `cross_rail` is true. *Fix.* Decide that from the server's NICs.

**Test.** `audit/repros/operator/G17-the-last-rail-is-drained.py`.
