# N12: Messages that a relay has acknowledged are lost when it exits

**State:** mended.

**How it showed.** A paused rank's messages went by its neighbour, which then exited. It got 322 of 600 sends, and a broadcast failed.

**Cause.** The origin forgot a message once the relay's transport had it, though it might wait in the relay's private memory.

**Fix.** The origin keeps such a message until its addressee sends a receipt, and sends it again when a process of either server exits. A forwarder's receipt says which rank had the message, so the same holds through a third server. The message counts as delivered meanwhile, so windows and the scheduler are as they were.

**Test.** `crates/multipath/tests/delivery.rs`: `what_a_relay_has_acknowledged_outlives_it`.

**Cost.** Protocol: receipts, one message for each origin every 50 ms while anything is relayed. A relayed message's memory is held that much longer. Of the campaign's first 3,000 seeds, 11 miss the 200 ms where 9 did, since the new frames shift which are lost. In seed 751, both links of a server lose 30% of small frames, and the one with a second fault is measured as the better.
