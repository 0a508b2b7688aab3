# OA4: A hung job vanishes from the metrics

**State:** mended.

**Found by.** The testing of the operator's tools, at `7c2265bb`.

**How it showed.** A job's only rank on the exporter's machine was stopped. Beside a second job it had no samples, and nothing paged.

**Cause.** The exporter ignored jobs that it could not enter.

**Fix.** It remembers each job, and asks its other ranks. One that it never saw is `job_unasked`, which pages. The first case was run again under a real Prometheus.

**Test.** `tools/cli/tests/network/reports.rs`, `a_jobs_series_outlast_a_second_job_and_the_pause_of_its_only_rank_here`.

**Cost.** None.
