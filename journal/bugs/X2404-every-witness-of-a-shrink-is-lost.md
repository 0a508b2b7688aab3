# X2404: A rank that was left out goes on once every witness and the store are lost

**State:** open. It was thought impossible, but there is a fix left to try.

**How it showed.** Ranks 0 and 1 shrink rank 2 away while it is paused, work, and exit. The store comes back empty. Rank 2 sees the exits, shrinks, and goes on from its older state. Its sums are right, and no other job runs beside it.

**Cause.** Take a second run, in which ranks 0 and 1 exit without having shrunk. Rank 2 has had the same input in both, no other process is left, and the store's disk is the same. So it must do the same in both.
An old disk that holds just what rank 2 has read does not even show that something was lost.

**Fix.** None was made. While an exit says nothing else, the only one is to refuse in both runs. No minority could then go on after the rest had been seen to crash, which is what a shrink is for. While a witness does run, it is mended ([X2401](X2401-replacements-go-on-beside-a-rank-that-saw-only-exits.md), [X2403](X2403-a-win-is-read-after-its-voters-have-exited.md)).

But the two runs need not give rank 2 the same input. It learns of an exit by the close of a connection, which already carries one byte as a goodbye, and delivers what was written before a close in good order. Each acceptor could write there that it has accepted a claim, before
it answers, and the news of its exit could carry that on. An exit that is seen only by a reset would then count as silence in an election. That has not been tried. It changes the handshake and the log's entries.

The first argument does hold for a shrunk job whose processes are all new, which knows nothing but the log. If an old disk shows that every rank outside it has exited, it goes on, though those may have been replaced since and be cut off.

**Test.** `crates/engine/tests/job/succession.rs`, `known_issue_a_rank_that_was_left_out_goes_on_once_every_witness_and_the_store_are_lost`.

**Cost.** None.
