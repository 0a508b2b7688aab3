# RD1: A look at a spare `irecv` stops the job

**State:** open.

**Found by.** The check of clients' records.

**How it showed.** Ranks polled an `irecv` whose sender then left in good order. Their next call, in a group without it, raised `StepFailed`.

**Cause.** `is_completed()` counts a failed work's error as heard, since a caller that sees true may use the tensor and never wait.

**Fix.** None. Not to count it would let that caller go on with a message that never came. To answer false would hang a loop that polls until true, with no deadline.

**Test.** Expected to fail: `python/tests/test_errors.py`, `test_known_issue_a_look_at_a_spare_receive_stops_no_other_group`.
