# X1105: Across a one-way cut between two halves, no shrink may win

**State:** mended.

**How it showed.** Each half shrank the other away, with the store up. Every try on both timed out for 8 s, until the cut ended, though the half with the lowest rank is promised to be enough.
In all three cases that half heard the other, and was not heard. Other such cuts got through. It breaks D24.

**Cause.** It came with [X1501](X1501-a-store-that-forgets-lets-two-shrinks-win.md). Each proposal of the half that heard nothing made the other wait for it, and the next came just before that wait was over.
With that mended, the check still failed in three rounds. In the one that was traced, the job had grown whole after an earlier shrink. A recovery had made the ranks forget that a call had committed since, so they needed a quorum of the earlier winner too.

**Fix.** A proposer first polls the acceptors, and asks for no promise until a quorum has answered. Nobody waits for a rival's poll. A second join shows, as a call does, that every member has heard of the first.

**Test.** `crates/engine/tests/job/shrinks.rs`, `a_side_that_is_heard_but_hears_nothing_holds_up_no_other` and `a_job_that_has_grown_whole_and_recovered_since_needs_no_quorum_of_the_last_winner`.

**Cost.** One more round trip in a shrink.
