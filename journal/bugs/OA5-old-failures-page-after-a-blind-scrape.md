# OA5: Old failures page after a blind scrape

**State:** open.

**Found by.** The testing of the operator's tools, at `7c2265bb`, whose lines are cited. No fix has been tried.

**False page.** D278. A job had three failures before Prometheus started. An exporter with `--store` cannot reach the ranks for 12 s. `failures_total` goes 3, 0, 3, and `StepsKeepFailing` fires.

*Cause.* `status/mod.rs:122` gives 0 when no rank answers. *Fix.* Omit the sample then, and never let it fall within a launch.

**Test.** `audit/repros/operator/OA5-old-failures-page-after-a-blind-scrape.py`.
