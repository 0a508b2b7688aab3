# SZ3: At 66 hosts a healthy job is restarted again and again

**State:** mended.

**Found by.** The testing of size and shortage, on `7c2265bb`.

**How it showed.** There were 8 new jobs in 61 s, with no fault.

**Cause.** Each report went to all nine of the leader's addresses, all at one moment, while the leader was sending and read nothing.

**Fix.** A follower sends one datagram a period, at a phase of its own, and the leader answers each as it comes. A plan is encoded once. The same trial had no new job.

**Test.** `test_514_launchers_keep_a_healthy_job_and_replace_their_leader`, in `test_run_peers.py`. It bounds the datagrams a second.

**Cost.** Above 250 launchers the period grows, to 0.2 s at 514.
