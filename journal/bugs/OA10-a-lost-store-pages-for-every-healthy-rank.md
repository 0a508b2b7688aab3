# OA10: A lost store pages for every healthy rank

**State:** open.

**Found by.** The testing of the operator's tools, at `7c2265bb`, whose lines are cited. No fix has been tried.

**False page.** D278. The store is down and rank 0 is late. `RankHoldsJobUp` also fires for every rank of the other machines, as `missing`.

*Cause.* `metrics.rs:86` exports ranks that merely could not be located. *Fix.* With `store_trouble`, export that instead, and give it an alert: there is none.

**Test.** `audit/repros/operator/OA10-a-lost-store-pages-for-every-healthy-rank.py`.
