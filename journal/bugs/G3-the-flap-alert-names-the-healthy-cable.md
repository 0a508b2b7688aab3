# G3: `LinkFlaps` names the healthy cable

**State:** mended.

**Found by.** The testing of the operator's tools, at `7c2265bb`.

**How it showed.** A host's one rank used two NICs. `nic1` flapped, and the count rose for `nic0`.

**Cause.** A rank's totals had its preferred NIC's labels.

**Fix.** Reroutes, bytes, frames and timeouts are counted for each NIC.

**Test.** `tools/cli/tests/network/reports.rs`, `a_jobs_series_outlast_a_second_job_and_the_pause_of_its_only_rank_here`.

**Cost.** Ten series for each NIC that a rank has opened, where there were ten for each rank.
