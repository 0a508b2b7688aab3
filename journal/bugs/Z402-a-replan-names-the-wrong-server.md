# Z402: A subgroup's re-plan names the wrong server

**State:** mended.

**How it showed.** A NIC of server 3 died, and 5 of 5 lines said `bandwidth=s1:50%` or `s0:50%`.

**Cause.** The event had the planner's numbers, which count only the communicator's own servers.

**Fix.** The event has the job's numbers, and so have the log, flight records and traces.

**Test.** `a_replan_names_a_server_by_the_jobs_number`.
