# X7701: A stream passes from a dead sender's messages to its replacement's with no error between

**State:** mended.

**Found by.** The independent check, in `groups-wide` of seed 770601.

**How it showed.** A sender died. A receive of tag 1 failed, and the caller then read the sender's last messages of tag 2. The next message of that tag was the replacement's, with no error, though one had been lost.

**Cause.** The error on tag 1 used up the warning. A tag had an error of its own only if it still had unread messages when the replacement came.

**Fix.** So has each tag of which a message was received since the last error (`point_to_point/mailbox.rs`).

**Test.** `crates/engine/tests/job/messages.rs`, `an_error_on_another_tag_before_the_last_messages_does_not_stand_for_their_end`.

**Cost.** One more error on such a tag.
