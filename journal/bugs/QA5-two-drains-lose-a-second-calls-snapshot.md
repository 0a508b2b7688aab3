# QA5: Two drains lose a second call's snapshot

**State:** mended.

**Found by.** The testing of the redesigned launcher, on `f9d14e79`.

**How it showed.** A script warmed up in one call of `train`, and two hosts were drained during its second.

**Cause.** The next job's first call counted as the load that releases a drained host.

**Fix.** The plan says which call its keepers are of. They change only once a job has reached that call, or has skipped the earlier ones and loaded a snapshot.

**Test.** `test_a_later_calls_snapshot_keeps_its_hosts_until_that_call_has_fetched_it`, in `test_run_plans.py`.

**Cost.** The drain lasts until the earlier calls have run again.
