# OA4: A hung job vanishes from the metrics

**State:** open.

**Found by.** The testing of the operator's tools, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Missed page.** D278. A job's only rank on the exporter's machine is stopped. Beside a second job, it has no samples, `job_found` is 1, and no alert is even pending.

*Cause.* `metrics.rs:256` ignores `jobs.troubles`. *Fix.* Export them, and page on that. Better, remember each job's store and key, and ask its other ranks.

**Test.** `audit/repros/operator/OA4-a-hung-job-vanishes-from-the-metrics.py`.
