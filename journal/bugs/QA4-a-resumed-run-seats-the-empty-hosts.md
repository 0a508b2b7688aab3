# QA4: A resumed run seats the empty hosts

**State:** mended.

**Found by.** The testing of the redesigned launcher, on `f9d14e79`.

**How it showed.** A named run on three hosts and two spares was started again on the same five, and began at step 0.

**Cause.** The first places went to whoever was there.

**Fix.** Launchers report when their hosts last kept a snapshot of the run, and of which step. The newest are seated first, and the first job waits while two of them are missing. If no host that has come has copies, nothing shows that there are any. To wait then would hold up every new named run with a spare missing for `join_timeout`. So the job begins, and is ended if enough hosts with a further snapshot come later. A link in `/dev/shm` leads a launcher to any other `memory`.

**Test.** The two `test_a_named_run_is_resumed_` tests in `test_run_plans.py`, and `test_qa4_` in `test_run_spares.py`, with real launchers.

**Cost.** A job may be started twice. Only a snapshot of a script's first call ends a job, since the steps of different calls cannot be compared.
