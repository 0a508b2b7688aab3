# X9403: A backup of an earlier run bars every replacement, and `status --store` shows the dead run

**State:** mended.

**Found by.** An independent tester of operations, with `graywire store` and with etcd.

**How it shows.** A job is restarted with its old key on an empty store, and while it runs the earlier run's backup is put back. The ranks go on, but stay away from the store. `status --store` calls the job's ranks silent,
and a replacement joins the dead run, so that it and the survivors time out. No result is wrong. To avoid it, give each start a fresh key. To end it, start the store again with an empty disk, which the ranks refill. The log's `store-impaired` now says so.

**Cause.** The store holds another list of ranks, and its entries are written once. Nothing in it says which run is alive.

**Test.** `python/tests/test_attempts.py`: `test_a_backup_of_an_earlier_run_does_not_hide_the_one_that_runs`, which is expected to fail, and `test_but_an_empty_disk_then_brings_it_back`.

**What was weighed.** None of these has been built.

| Option | Why not |
|---|---|
| The ranks refill the store all the same | A rank that lingers from an earlier run sees just the same, and would feed its log to the job that has replaced it ([X6215](X6215-a-lingering-rank-feeds-the-restarted-job.md)) |
| The ranks move to a part of the store of their own, as an attempt | Such a rank would then be the latest attempt, and draw the replacements. They would have to ask which run answers, and choose if both do |

**In the end.** Each run has a launch, and so its own part of the store. The test is in `test_restarts.py`. See [launch-identity.md](../launch-identity.md).
