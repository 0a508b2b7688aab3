# Q3: Two drains lose the snapshot

**State:** mended.

**Found by.** The testing of the launcher, on `7c2265bb`.

**How it showed.** Two neighbours were drained together, and the job went from step 45 to 0.

**Cause.** Each host drained itself on one shared flag, and left before its copies were elsewhere.

**Fix.** The plan names one draining host. It is released once a job without it has loaded the snapshot.

**Test.** `test_drains_go_one_at_a_time_keep_the_quorum_and_are_no_failures`, in `test_run_plans.py`. It counts each piece's copies at every tick.

**Cost.** Each drain is a new job of its own.
