# X2404: A rank that was left out goes on once every witness and the store are lost

**State:** mended.

**How it showed.** Ranks 0 and 1 shrink rank 2 away while it is paused, work, and exit. The store comes back empty, or never had their claim. Rank 2 sees the exits, shrinks, and goes on from its older state. Its sums are right, and no other job runs beside it.

**Cause.** All the ranks that still run were a quorum, whatever the others had done, and an exit said nothing else. Rank 2 had the same input as if they had never shrunk.

**Fix.** An exit now tells of the process's *votes*: the last generation for which it accepted a claim (`votes.rs`). Before the driver sends anything that rests on a vote, it writes that on every liveness connection, ahead of the FIN, and in the header of its shared memory.
The log's entry carries it on. A reset, or a replacement with no exit, leaves the votes unknown. The survivors are a quorum only if the processes that are gone, and have voted or may have, are none (`Proposer::support`). Otherwise the shrink times out, and the job can still grow whole:
once every winner has been replaced, its callers may join and go on from what state is left, as they always could.

The generation alone was not enough. Replacements that never read of a shrink vote for its generation again ([X1804](X1804-replacements-win-a-generation-again.md)), and a survivor took those votes for old ones (seed 200983 of `rivals.rs`).
So the votes also have the epoch in which the claim left the whole job, and one that is after the job's last regrowth counts whatever its generation.

To count every reset as silence was considered. One process that is killed with a byte unread would then block the rest.

*The old disk.* A job shrinks to one server, after the other ranks' exits. Its store's disk is copied. In one run that server now loses power, and returns with new processes and that disk. In another the job first grows whole, loses that server and shrinks to the rest, which are
then cut off as it returns with the same disk. The new processes have the same input in both. "A job survives the loss and return of any one host" makes them go on in the first, and "the winner is chosen whatever the store forgets" forbids it in the second.
The first promise gave way: only a running member now lets a replacement into a shrunk job, and the error says to start anew. A job of new processes has no state to hand over, so it loses nothing by that. See [the decision](../one-step-once.md).

**Test.** `crates/engine/tests/job/succession.rs`: `a_rank_that_was_left_out_does_not_go_on_once_every_witness_and_the_store_are_lost`, the one after it, `a_rank_that_was_left_out_does_not_take_new_votes_for_those_of_its_own_shrink`, and `a_shrunk_job_of_new_processes_does_not_believe_an_old_disk`. `python/tests/test_second_jobs.py`, `test_an_old_disk_lets_nobody_into_a_shrunk_job`.
`a_close_shows_the_last_votes_and_a_reset_shows_none` and the one after it in `crates/watch/src/liveness_connection/tests.rs`, and `one_rank_goes_on_after_the_rest_of_a_shrunk_job_have_closed` in `crates/graywire/tests/faults.rs`.
With real processes: `a_rank_that_was_left_out_unawares_does_not_go_on_after_the_winners_have_died` in `crates/graywire/tests/store.rs`.

**Cost.** The liveness handshake, the shared header and the log's entry for an exit have changed. Each rank waits once in a shrink for its watch's thread.
Availability: the survivors cannot shrink if a quorum was lost by resets, or was replaced unseen and has not joined since, or had accepted a claim that no survivor knows to be chosen. Votes in one subgroup's shrinks count for those of another that has had fewer shrinks or epochs, [beyond the first seven](X6303-votes-in-another-subgroup-end-a-shrunk-one.md).
A connection that was cut while it carried a vote would hold back a FIN until its next retransmission, long after the cut. So its dialler tries for another every 250 ms until one gets through, and keeps both. An exit within 250 ms of the cut's end counts as one during it.
