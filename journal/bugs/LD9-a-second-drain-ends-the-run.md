# LD9: A second drain ends the run

**State:** mended.

**Found by.** The following up of other tests' suspicions, on `7c2265bb`.

**How it showed.** Of two hosts and two spares, two were drained, and the rest had no quorum.

**Cause.** A drain asked only for a spare.

**Fix.** It is granted, and a host released, only if the quorum holds without that host.

**Test.** `test_drains_go_one_at_a_time_keep_the_quorum_and_are_no_failures`, in `test_run_plans.py`.

**Cost.** Such a drain waits until a host comes back, although a spare is idle.
