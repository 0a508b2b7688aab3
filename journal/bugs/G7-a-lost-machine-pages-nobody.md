# G7: A machine that loses power pages nobody

**State:** open.

**Found by.** The testing of the operator's tools, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Other broken promise.** D278. When the step fails, `waiting_seconds` falls to 0, so `RankHoldsJobUp` ends while the job is still stopped. With a deadline under 30 s it never begins. `RankNotReplaced` matches only `exited`. The script applies the rules by hand to real scrapes; Prometheus was not run.

*Cause.* G6's, with `monitoring/alerts.yml:9`. *Fix.* G6's, and match `silent` and `missing` too.

**Test.** `audit/repros/operator/G7-a-lost-machine-pages-nobody.py`.
