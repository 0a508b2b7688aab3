# G15: A job that has gone is still found by `--store`

**State:** open.

**Found by.** The testing of the operator's tools, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Wrong report.** D55, D278. With every rank dead, `status --store` exits with 0, and `job_found` is 1. One process with a mistyped launch also hides the real job from `--store` (seen once).

*Cause.* A survey with no answer counts (`tools/console/src/metrics.rs:255`). *Fix.* Take the latest launch that answers.

**Test.** `audit/repros/operator/G15-a-job-that-has-gone-is-still-found.py`.
