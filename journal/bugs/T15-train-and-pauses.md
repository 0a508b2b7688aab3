# T15: `train` does not outlive two kinds of pause

**State:** mended.

**How it showed.** A rank that was paused in the last barrier waited out the join timeout for peers that had left, and raised. A `recv`
whose sender was paused ended the job.

**Cause.** Every `Fenced` led to a recovery, and `TimedOut` was no failure.

**Fix.** A rank that is fenced in the last barrier reads how it ended, and returns if it committed. If it cannot tell within 5 s, as when
the store has gone too, it still waits for a recovery, since the others may be doing so. `TimedOut` abandons every group, and the step is
retried.

**Test.** `python/tests/test_train.py`, `test_a_rank_that_is_fenced_in_the_last_barrier_ends_though_the_others_have_left` and
`test_a_message_that_is_late_fails_the_step_and_not_the_job`.

**Cost.** None.
