# W6, K31: A full window deadlocks tags that are received out of order, and ranks that all send first

**State:** mended.

**How it showed.** Behind 256 MiB of one tag, four bytes of another waited for ever though their receive was posted (W6). Two ranks that each sent that much before receiving timed out (K31).

**Cause.** One window for all tags, and no way past it.

**Fix.** A send that waits puts a request in the order of messages, and its receiver clears it once a receive waits for that very message. It also sends a probe along the ranks that wait for each other's windows, and goes on for 16 MiB if that comes back. The probe does not follow waits for a collective or a receive: a send that is 256 MiB ahead of such a receiver still waits, as every send does on Gloo.

**Test.** `crates/engine/tests/job/messages.rs`: `a_message_that_is_awaited_passes_a_full_window`, `members_that_all_send_first_do_not_wait_for_each_others_windows`.

**Cost.** Protocol: three messages, sent only behind a full window. Ranks that all send and never receive are bounded only by their memory: a rank cannot tell them from ranks that will receive once they have sent, so any bound would bring K31 back at that size. That takes a cycle of senders. A lone sender's memory did not grow in 20,000 messages that were received, of one tag or of as many.
