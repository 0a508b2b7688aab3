# G7: A machine that loses power pages nobody

**State:** mended.

**Found by.** The testing of the operator's tools, at `7c2265bb`.

**How it showed.** When the step failed, `waiting_seconds` fell to 0, so the page ended or never began.

**Cause.** G6's.

**Fix.** G6's. That alone began the wait again at the deadline, so a recovery now continues the failed step's wait. `RankSilent` pages after 5 min even if nobody waits.

**Test.** `python/tests/test_status.py`, `test_a_recovery_continues_the_wait_of_the_step_that_failed`, and `monitoring/alerts.test.yml`.

**Cost.** The older rules would page for a replacement that takes over 30 s, so `RankHoldsJobUp` leaves exited ranks to `RankNotReplaced`.
