# X9903: After a regrowth, a receive does not wait for a shrunk communicator's message

**State:** open. It is a cost of [X9207](X9207-an-old-winner-goes-on-beside-the-next.md)'s fix, ea36b287, and two jobs were worse.

**Found by.** An independent tester of the fixes to shrinks, with real processes.

**How it showed.** With no fault, a rank sent 32 MB in a shrunk communicator, and all then resynced the whole job and made a collective there. The receive gave `StepFailed`, and a second try `LeftOut`. At 1ed237b6 it got the message.

**Cause.** That collective ends the shrunk communicator. As in any that has failed, a receive takes only a message that is already whole, and here no recovery can follow.

The message is not discarded, though the errors look final. It goes on arriving, and the sender's `flush` succeeds. With real processes, a third receive 1.4 s later got it, at 32 MB and at 128 MB.

**What to do.** Call `flush` before the regrowth, or receive before the larger communicator's first collective.

**Left to try.** No fix has been tried. A receive could wait for a message of which a part has come, but that misses one that has not begun to. The whole remedy is for the larger communicator's resync to wait for the smaller's undelivered messages.

**Test.** `crates/engine/tests/job/returns.rs`, `known_issue_a_receive_does_not_wait_for_a_message_from_before_a_regrowth`. `a_message_that_is_on_its_way_outlasts_a_regrowth` shows that it is kept.
