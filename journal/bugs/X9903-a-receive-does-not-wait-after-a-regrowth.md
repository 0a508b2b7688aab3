# X9903: After a regrowth, a receive does not wait for a shrunk communicator's message

**State:** mended. It was a cost of [X9207](X9207-an-old-winner-goes-on-beside-the-next.md)'s fix, ea36b287, and two jobs were worse.

**Found by.** An independent tester of the fixes to shrinks, with real processes.

**How it showed.** With no fault, a rank sent 32 MB in a shrunk communicator, and all then resynced the whole job and made a collective there. The receive gave `StepFailed`, and a second try `LeftOut`. At 1ed237b6 it got the message.

**Cause.** That collective ends the shrunk communicator. As in any that has failed, a receive takes only a message that is already whole, and here no recovery can follow.

The message is not discarded, though the errors look final. It goes on arriving, and the sender's `flush` succeeds. With real processes, a third receive 1.4 s later got it, at 32 MB and at 128 MB.

**Fix.** A member does not vote for the larger communicator's join while a message of its own is on its way in the smaller (`engine/shrinks/deliveries.rs`). To have the receive wait for a message of which a part has come would have missed one that has not begun to.

**Test.** `crates/engine/tests/job/returns.rs`, `a_regrowth_waits_for_a_message_that_is_on_its_way`.

**Cost.** The regrowth takes as much longer as those messages do.
