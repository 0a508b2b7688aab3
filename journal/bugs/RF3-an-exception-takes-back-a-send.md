# RF3: An exception takes back a send that had returned

**State:** partly mended. The fix of [RD3](RD3-a-crashed-rank-flushes-until-the-deadline.md) caused it.

**Found by.** The check of clients' records.

**How it showed.** A rank with a spare receive open sent 64 MB, and then ended by an exception. The receive that was waiting for the message raised `StepFailed`.

**Cause.** The exit abandoned a communicator that had any call open, and that ended the epoch while the message was on its way.

**Fix.** Only open sends hold up the flush, so only a communicator that has one is abandoned. A message that is on its way beside such a send can still fail its receive, as after a kill. To end that one send alone has not been tried.

**Test.** `python/tests/test_exits.py`, `test_what_it_had_sent_is_still_received_though_it_had_a_receive_open`. Expected to fail: `test_known_issue_what_it_had_sent_is_still_received_though_it_had_a_send_open`, which passes without the open sends. It pauses each end in turn, since the message would otherwise race the failure. A message that had arrived whole was still received.

**Cost.** None.
