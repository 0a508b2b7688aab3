# RF3: An exception takes back a send that had returned

**State:** mended. The fix of [RD3](RD3-a-crashed-rank-flushes-until-the-deadline.md) caused it.

**Found by.** The check of clients' records.

**How it showed.** A rank with a spare receive open sent 64 MB, and then ended by an exception. The receive that was waiting for the message raised `StepFailed`.

**Cause.** The exit abandoned a communicator that had any call open, and that ended the epoch while the message was on its way.

**Fix.** The exit now ends only the open sends, by `Engine::abandon_sends`, and no epoch ends until the flush is over. Their streams are broken at the sender, so that no other thread's message takes one's place. No gap is sent, since it would fail the receives as `StreamBroken`, and the exit that follows names the rank. A first fix abandoned only the communicators that had a send open, which left the loss in those.

**Test.** `python/tests/test_exits.py`, `test_what_it_had_sent_is_still_received_though_it_had_a_receive_open` and `test_what_it_had_sent_is_still_received_though_it_had_a_send_open`. The second pauses each end in turn, since the message would otherwise race the failure. In virtual time, `to_abandon_open_sends_takes_back_none_that_had_returned` in `crates/engine/tests/job/messages.rs`.

**Cost.** The others learn of the exception once the flush is over, as they did if no send was open.
