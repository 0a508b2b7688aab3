# RB17: A failed job is counted as finished

**State:** partly mended.

**Found by.** The testing of the record of errors.

**How it showed.** After a kill two jobs were made again, and the second refused its restarted rank. So did one job that was closed with a call open, and no error.

**Cause.** [RB14](RB14-a-job-in-between-uses-up-the-error.md)'s, and `close` does not count the calls that it ends.

**Fix.** RB14's mends the first. Nothing was tried for the second: to count every open call would make a healthy trial's successor need a resync.

**Test.** `audit/repros/RB17-a-job-closed-in-mid-call-is-counted-as-finished.py` shows the second, as does the expected failure `test_known_issue_a_job_that_was_closed_in_a_call_may_be_made_again` in `python/tests/test_identity_sweeps.py`. The first held on real processes.

**Cost.** None.
