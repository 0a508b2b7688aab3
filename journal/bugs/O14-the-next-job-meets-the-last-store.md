# O14: Jobs run back to back with one key sometimes cannot start

**State:** mended. The repro ran 420 jobs, but it does not always show the bug.

**How it showed.** A rank claimed its place in the last job's store just before that ended, and then refused the next one's for good.

**Cause.** A client accepted only the first store that it had met.

**Fix.** A process whose store loses anything before it has its place begins again with a new client. One that has its place refills the new store, and the master's rank joins it as a replacement.

**Test.** `crates/store/tests/embedded.rs`, `a_store_that_has_lost_its_file_is_not_believed`, and O2's `another_runs_store_is_left_alone`. `crates/graywire/tests/join_timeout.rs`, `a_rank_that_met_the_last_jobs_store_starts_with_the_next`, stages the race.

**Cost.** None.
