# G11: `status` says that traffic has left a link that carries all of it

**State:** open.

**Found by.** The testing of the operator's tools, at `7c2265bb`, whose lines are cited. No fix has been tried.

D55. Of two servers, drain `node1:nic1`, and let `node0:nic0` die. The drained link is rightly used again, but has `in_use: false` and "moved to s1.n0". With three servers it held (2 of 2).
*Cause.* `in_use` comes from the excluded set alone (`tools/console/src/status/links.rs:87`). *Fix.* Apply `spare_a_rail`'s test there. *Elsewhere.* `drain`'s confirmation reads that field.

**Test.** `audit/repros/operator/G11-status-hides-payload-on-a-link-that-is-out.py`.
