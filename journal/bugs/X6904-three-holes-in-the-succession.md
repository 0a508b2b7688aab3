# X6904, X6905, X6906: Three holes in the rules of who goes on after a shrink

**State:** mended.

**Found by.** An independent tester of the fixes of [X6401](X6401-a-regrowth-that-the-winners-missed.md), [X6402](X6402-a-replacement-reads-late-of-an-old-winner.md) and [X6301](X6301-a-minority-of-winners-is-replaced.md), with real processes.

**How it showed.** One of two winners was replaced, and the other missed the regrowth. The rest shrank it away, and went on from an old state (X6904).
Winners that were all replacements won a shrink, but the newest of them timed out for as long as the rank that they had left out was silent (X6905).
Three voters were killed together, of whom one was seen by nobody, and the rest recovered with their replacements from the older state (X6906).

**Cause.** The replacement counted in the winners' quorum, though it had only joined the regrowth. Only a founder could vouch for a communicator that the asker had just joined. A voter whose exit was not seen counted as none.

**Fix.** Such a replacement makes no majority until a call has committed in the regrown job (`is_stand_in`). Any member that is in the winner vouches to a process that has joined it with them.
A shrunk communicator is ended once one exit shows a vote in a later shrink, and those that may have voted are a quorum.

**Test.** In `crates/engine/tests/job/`: `nor_does_a_winners_replacement_vote_the_last_of_them_away`, `replacements_alone_take_another_along_while_the_rank_that_they_leave_out_is_silent` and `nor_if_one_voter_has_ended_unseen`.

**Cost.** The enquiry's reply has changed. Availability: between a regrowth and its first call, a shrink may need every rank that runs to answer, if winners were replaced for that regrowth.
A shrunk job must also grow whole after a shrink that failed, if a voter and enough others to make a quorum are then lost together.
