# X4801: A rank's retries of `init` are all spent within moments

**State:** mended. It came with [X3801](X3801-ranks-that-restart-singly-never-start.md)'s fix.

**How it showed.** Seven replacements came 0.7 s apart, each with three tries of 10 s, and the eighth came after 19 s. The tries of five of them lasted 9.1, 0.7 and 0.7 s, and the job never started.
Nothing in that depends on the timeout's length, so a launcher that allows a few restarts would have met it with the default too.

**Cause.** A retry gave up whenever any other rank timed out. Ranks that come one after another time out so too, and each cost the earlier ones a try.

**Fix.** Only a retry's timeout is followed. That takes all the other retries with it, so it comes once in a timeout. The same ranks then started at their third try, 19 s after the launch.

**Test.** `crates/graywire/tests/join_timeout.rs`, `a_retry_outwaits_another_ranks_first_timeout`; `crates/graywire/src/driver/restarts.rs`, `three_tries_outwait_a_rank_that_is_two_timeouts_late`.
`ranks_meet_from_any_phases_if_a_restart_takes_less_than_the_timeout` tries 72,000 cases of four ranks.

**Cost.** Ranks come into step one timeout later.
