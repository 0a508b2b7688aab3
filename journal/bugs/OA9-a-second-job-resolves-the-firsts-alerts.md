# OA9: A second job restarts the first's alerts

**State:** open.

**Found by.** The testing of the operator's tools, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Missed page.** D278. A server has no clean link for 110 s, and nothing fires, since a short job ran twice beside it. Every `for:` begins again, so `DrainForgotten` needs four undisturbed hours.

*Cause.* `metrics.rs:258` adds `job_name` only while there are several jobs, which changes every series. *Fix.* Always add it. *Elsewhere.* `#2` names (`jobs.rs:37`), and `host` and `interface`, which go while a rank is silent.

**Test.** `audit/repros/operator/OA9-a-second-job-resolves-the-firsts-alerts.py`.
