# X3002: A resync breaks the stream of a send that it fails

**State:** mended. It came with [X2411](X2411-a-confirmed-send-is-ok-unconfirmed.md)'s fix.

**How it showed.** In a job of engines, a send that was to be confirmed, as PyTorch's are, was still under way when all resynced. The first receive after the resync, and every later one, raised `StreamBroken`, while the sends went on being OK.

**Cause.** The resync gave the send up as `abandon` does, with a gap behind its message. The sender had just joined the new epoch, so the gap bore that, and outlived the message.

**Fix.** A resync fails such a send and leaves no gap.

**Test.** `crates/engine/tests/job/messages.rs`, `a_resync_mends_the_stream_of_a_send_that_it_fails`.

**Cost.** None.

**Tried by another.** The random callers of `message_fuzz.rs` now have sends confirmed, and check that no stream breaks without a timeout or an abandonment. None did in 5,500 seeds.
