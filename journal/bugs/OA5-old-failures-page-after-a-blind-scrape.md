# OA5: Old failures page after a blind scrape

**State:** mended.

**Found by.** The testing of the operator's tools, at `7c2265bb`.

**How it showed.** An exporter could not reach the ranks for 12 s. `failures_total` went 3, 0, 3, and `StepsKeepFailing` fired.

**Cause.** The count was that of the ranks which answered.

**Fix.** The exporter never lets it fall within a launch, and G15's fix gives no sample for a job that is not found. The first case was run again under a real Prometheus.

**Test.** `tools/console`, `the_count_of_failures_outlasts_its_witnesses`.

**Cost.** None.
