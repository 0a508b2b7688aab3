# O11: A refused receive eats its message

**State:** mended.

**How it showed.** After a receive of the wrong size, the right one got the next message.

**Cause.** The message was taken before its size was compared.

**Fix.** It stays at the head of its stream. Receives that were already waiting behind the refused one are refused too, since each would be one place out.

**Test.** `crates/engine/tests/job/messages.rs`: `a_receive_of_the_wrong_size_leaves_its_message`.

**Cost.** A message that no receive fits blocks its tag until a resync.
