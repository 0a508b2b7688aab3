# QA4: A resumed run seats the empty hosts

**State:** partly mended.

**Found by.** The testing of the redesigned launcher, on `f9d14e79`.

**How it showed.** A named run on three hosts and two spares was started again on the same five, and began at step 0.

**Cause.** The first places went to whoever was there.

**Fix.** Launchers report when their hosts last kept a snapshot of the run. The newest are seated first, and the first job waits while two of them are missing.

**Test.** `test_a_named_run_is_resumed_on_the_hosts_that_have_its_newest_copies`, in `test_run_plans.py`.

**Cost.** The launcher looks only in `/dev/shm`, since it cannot know a script's `memory`. Nor does it wait if no host that has come has copies: `test_a_named_run_is_resumed_though_a_quorum_of_empty_spares_comes_first` is expected to fail.
