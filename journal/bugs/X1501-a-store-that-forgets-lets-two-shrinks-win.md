# X1501: A store that forgets lets two shrinks win

**State:** mended.

**How it showed.** One side of a cut shrank, the store came back empty before the other had read that, and the other side shrank too. Both went on as the job.

**Cause.** The first claim in the log won, and the log may now lose entries.

**Fix.** The ranks choose each generation's claim by single-decree Paxos (`outcome/paxos.rs`, `engine/shrinks/election.rs`), and the log only carries what was chosen. Every rank's engine is an acceptor, so a few may still leave
out many that answer. A quorum is a majority of the job as it is, or exactly half with its lowest rank, or all whose exit has not been seen. A replacement has forgotten its predecessor's promises, and makes no majority before it has been through a join.
A job that has grown whole again also needs a quorum of the last winner until a call has committed in it, since one of that winner's members may have missed the join.
Without a majority the winners also wait to read their claim in the log: the rest may have replaced them, or have gone on and finished.

One promise a generation, with no rounds, was rejected on paper: a rank that is lost between two members' promises would block every later shrink. So was a majority of those that have not exited, since a winner of whom most
exit may shrink again to the rest.

*What no design avoids.* If a side that hears nothing from a majority may win by the store's word, that majority must ask the store too, and a store that forgets says yes to both. So such a side now times out.
And if every member of a winner has exited, and the store has forgotten it, nobody is left to say so, and the ranks that were left out may go on in their turn ([X2404](X2404-every-witness-of-a-shrink-is-lost.md), [X2406](X2406-a-minority-cannot-leave-out-the-silent.md)).

**Test.** `crates/engine/tests/job/shrinks.rs`, from `only_one_side_goes_on_though_the_store_forgets` on; the planted bug `both-shrinks-win`.

**Cost.** Availability: fewer than half of the ranks, or half without the lowest, cannot shrink while any of the rest is silent. So the second of two equal servers cannot go on by itself after the first has lost power, even with etcd.
A majority gains: it needs no store (K3). A shrink takes three round trips from one member to all ranks. There is a new message, and the claim in the log has changed.
