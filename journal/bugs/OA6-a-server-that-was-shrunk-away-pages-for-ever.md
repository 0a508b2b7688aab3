# OA6: A server that was shrunk away goes on paging

**State:** open.

**Found by.** The testing of the operator's tools, at `7c2265bb`, whose lines are cited. No fix has been tried.

**False page.** D278, D55, D52. Both links of a server are condemned for 10 s. Its rank ends and the job shrinks, as the runbook advises. 75 s later `ServerHasNoCleanLink` fires, and `status` is DEGRADED by the lapsed verdicts. No rank is left to end them.

*Cause.* `metrics.rs:141` and `status/links.rs:120` ignore `left_out`. *Fix.* Leave out servers with no member.

**Test.** `audit/repros/operator/OA6-a-server-that-was-shrunk-away-pages-for-ever.py`.
