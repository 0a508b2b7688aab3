# OA9: A second job restarts the first's alerts

**State:** mended.

**Found by.** The testing of the operator's tools, at `7c2265bb`.

**How it showed.** A server had no clean link for 110 s and nothing fired, since a short job ran twice beside it.

**Cause.** `job_name` was added only while there were several jobs, which changed every series. So did `#2` names, and the names of a silent rank's links.

**Fix.** A serving exporter always adds it, and a job keeps its name while it lasts. Links' names come from the directory. The first case was run again under a real Prometheus.

**Test.** `tools/cli/tests/network/reports.rs`, `a_jobs_series_outlast_a_second_job_and_the_pause_of_its_only_rank_here`.

**Cost.** Served samples have one more label.
