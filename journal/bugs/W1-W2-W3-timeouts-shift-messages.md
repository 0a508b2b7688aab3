# W1, W2, W3: A transfer that times out shifts those behind it, or steals the next

**State:** mended.

**How it showed.** After a timeout and `graywire.torch.recover`, a pipeline trained on the last step's gradients for good (W1). Of several posted transfers one expired, and the others got their neighbours' messages; and transfers that were posted ahead expired in a healthy job (W2). A receive whose `wait(timeout)` had raised took the next try's message (W3).

**Cause.** A timeout removed one transfer and nothing else, a resync after it discarded nothing, and a wait's timeout left its receive posted.

**Fix.** A timeout breaks the stream of that peer and tag, with the new error `StreamBroken`. A send that times out leaves a gap in the order, which breaks the receiver's end. Only a resync mends it, and discards all earlier messages. `wait(timeout)` on a send or a receive shortens the transfer's own deadline. PyTorch's `isend` and `irecv` have no deadline until they are first waited for.

**Test.** `crates/engine/tests/job/messages.rs`: `a_receive_that_times_out_breaks_its_stream_until_a_resync_discards_the_old_messages`, `a_send_that_times_out_breaks_its_stream_at_both_ends`, `a_receive_that_is_cut_short_takes_nothing`. `python/tests/test_messages.py`: `test_a_wait_that_times_out_takes_its_receive_with_it`, `test_a_receive_that_is_posted_ahead_times_out_only_from_its_wait`.

**Cost.** Availability: a receive can no longer be tried again after a timeout, so a caller that polls must use `done(within)`. Messages from before a resync are still carried, and dropped as they arrive. Protocol: the gap.
