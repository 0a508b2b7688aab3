# OA10: A lost store pages for every healthy rank

**State:** mended.

**Found by.** The testing of the operator's tools, at `7c2265bb`.

**How it showed.** The store was down and rank 0 was late. `RankHoldsJobUp` also fired for every rank of the other machines.

**Cause.** Ranks that could not be located were exported as `missing`.

**Fix.** OA3's locates them. The store has a metric and a ticket of its own. The first case was run again under a real Prometheus.

**Test.** `tools/cli/tests/network/reports.rs`, `a_job_that_has_gone_is_not_found_and_a_lost_store_is_no_ranks_fault`.

**Cost.** None.
