# N7: The search withdraws payload from a working path before its acknowledgement can return

**State:** mended.

**How it showed.** One rail died, and the other had a round trip of 100 ms. Nothing was delivered again.

**Cause.** A path that kept a message for 50 ms was taken to have failed. The outage that followed left the message only on its first path, the dead one, and the withdrawal restarted the stream, so the round trip was never learnt.

**Fix.** In such an outage the message stays on the path that had answered. No timer changed, so it holds for any round trip.

**Test.** `crates/multipath/tests/last_resorts.rs`: `a_long_path_is_not_left_before_its_acknowledgement_can_return`.

**Cost.** None. A slow forwarder may still be given a message twice.
