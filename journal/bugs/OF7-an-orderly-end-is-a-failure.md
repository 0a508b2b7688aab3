# OF7: An orderly end is a failure

**State:** partly mended.

**Found by.** The testing of the operator's tools. It is also in `7c2265bb`.

**How it showed.** After the last step the other ranks closed, and rank 0 went on saving. `status` said BLOCKED, "exited, and not yet replaced", with one failure. `RankNotReplaced` would page after 5 min.

**Cause.** A close ends the epoch as a death does, and the reports did not tell them apart.

**Fix.** The engine already knew whether only orderly exits have befallen a communicator. If that holds for the whole job's, and no request has failed and no join has been tried since the last join, the ranks are listed as `closed` and no failure is counted.

**What is left.** A job that is shrunk when it ends is reported as before, since more than closes has befallen the whole job's communicator. No fix for that was tried.

**Test.** `python/tests/test_status.py`, `test_a_close_is_no_failure_until_a_call_needs_that_rank`, and `test_known_issue_the_end_of_a_shrunk_job_is_no_failure` for what is left.

**Cost.** A rank that closes too soon pages only once another's call has needed it. For about 0.2 s after a close, until the log has it, the rank may be shown as `exited`.
