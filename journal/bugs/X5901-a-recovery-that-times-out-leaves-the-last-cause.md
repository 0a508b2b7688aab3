# X5901: A recovery that times out on some ranks leaves the next call with the last failure's cause

**State:** partly mended. No healthy rank is blamed, but the server that was cut off may go unnamed.

**How it showed.** In the cuts of [X5303](X5303-a-cut-in-a-recovery-names-a-healthy-rank.md), with a join timeout as short as the deadline. A pause of rank 5 fails step 0. Server 0 is cut off just as it sees the recovery commit, and makes step 1.
The others' joins time out before the cut heals. Of 240 such cuts, 197 put step 1 down to rank 5, which was well by then. In 13 more the error said, truly but to no use, that a rank of server 1 had stopped waiting for the others to join, and one gave both causes.

**Cause.** The others end the epoch as one whose join was never seen to commit. Its close has no start, so `Causes::of` passed over it to the close before. Server 0 was told that close, and did the same.

**Fix.** The protocol already tells every member of a join that it has missed, before the next can commit. A member now adds that join to the epoch's close (`note_start` in `group/causes.rs`).
If the close says that a rank had stopped waiting, the cause becomes that the root lost touch with that rank, since neither it nor the close's writer had heard of the commit.

A member that has yet to hear either way cannot give its next call a cause: another member may have been given the old one for that call, or the new. So that call is fenced, as it would have been a moment earlier, while its vote still stood.
It fails as before if the join is known not to have committed, as when a rank has exited and not been replaced.

*What is left.* If the cut heals within about 60 ms of the others' withdrawal, the root has a part in the close, which then has the join. The error says truly that a rank of another server stopped waiting for the others to join, and does not name the server that was cut off.
Such a close is just like one for a join whose last rank came a moment too late. Of 300 cuts from 1,600 to 2,050 ms, 35 ended so, and one of those named two such ranks. The root could tell the two apart by how long ago it committed, but the other deciders could not, and that was not built.

*A failed attempt.* The member that closes the epoch gave a cause with no name if it had itself only just heard of the join, or had been cut off. That mended the cut of 1,649 ms, and not that of 1,698.
There the cause is probably chosen before its chooser knows that the join committed, and the close is written after.

*The second fix.* A rank that has stopped waiting is never the error's culprit. The text still names it, but `rank` and `server` are `None`, so nobody evicts it. That also drops the name when that rank was itself the one cut off.

**Test.** `crates/engine/tests/job/recoveries.rs`: `a_recovery_that_times_out_on_the_others_does_not_leave_the_last_cause`, `a_call_after_a_recovery_that_may_have_taken_effect_is_fenced`, `but_not_after_one_that_has_waited_in_vain_for_a_rank_that_has_exited`,
and for the rest `known_issue_a_cut_that_heals_as_the_others_recovery_times_out_blames_nobody`. `a_cut_that_heals_as_the_others_recovery_times_out_blames_none_of_them` failed while that cause had a culprit.

**Cost.** A caller that makes a call after its recovery has timed out gets `Fenced`, not `StepFailed`, if the root's server was silent meanwhile.
