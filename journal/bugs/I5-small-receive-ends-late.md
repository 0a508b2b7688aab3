# I5: A small receive ends late behind large ones

**State:** mended.

**Found by.** The testing of clients' records, at 7c2265bb.

**How it showed.** A receive of 8 bytes with a deadline of 50 ms ended after 0.2 to 3 s, behind seven of 240 MB.

**Cause.** Messages were copied in the order in which they were matched.

**Fix.** They are copied by earliest deadline. It now took 1 ms.

**Test.** `crates/engine/tests/job/messages.rs`, `a_receive_that_is_due_sooner_is_copied_first`.

**Cost.** None.
