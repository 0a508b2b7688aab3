# X1105: Across a one-way cut between two halves, no shrink may win

**State:** mended.

**How it showed.** Each half shrank the other away, with the store up. Every try on both timed out for 8 s, until the cut ended, though the half with the lowest rank is promised to be enough.
In all three cases that half heard the other, and was not heard. Other such cuts got through. It breaks D24.

**Cause.** It came with [X1501](X1501-a-store-that-forgets-lets-two-shrinks-win.md). Each proposal of the half that heard nothing made the other wait for it, and the next came just before that wait was over.

**Fix.** A proposer first polls the acceptors, and asks for no promise until a quorum has answered. Nobody waits for a rival's poll.

**Test.** `crates/engine/tests/job/shrinks.rs`, `a_side_that_is_heard_but_hears_nothing_holds_up_no_other`.

**Cost.** One more round trip in a shrink.
