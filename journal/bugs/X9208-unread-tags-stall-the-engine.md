# X9208: Replacing a sender whose unread messages have many tags stops the receiver's engine

**State:** mended.

**Found by.** An independent tester of the core's promises, with real processes.

**How it showed.** A rank sent 150,000 small messages, each with its own tag, and was replaced before they were read. The receiver's `recover` timed out after 13 s, with a join timeout of 4 s.

**Cause.** The end of each tag's stream was inserted into the middle of the unread messages by itself, and moved all those on one side of it.

**Fix.** They are inserted together (`mark_ends`). That turn's work still grows with the unread messages, as a search of them does, but no longer with their square.

**Test.** `crates/engine/tests/job/messages.rs`, `a_sender_with_many_unread_tags_is_replaced_in_less_time_than_it_took_to_send_them`.

**Cost.** None.
