# X7501, X7502: A winner's stay counts for too little, and for too long

**State:** mended. The first was a hole in the fix of [X6904](X6904-three-holes-in-the-succession.md), and the fix of [X6901](X6901-the-vote-of-a-stay.md) had widened the second.

**Found by.** An independent tester of those fixes, with real processes.

**How it showed.** One of two winners was replaced, and the other died untold of the regrowth. The rest shrank it away as survivors, and went on from step 5 of 105 (X7501).
And after one try at a regrowth that was known to have failed, the loss of one of two winners gave the other `LeftOut` (X7502).

**Cause.** The one exit that showed a stay was short of a quorum, but a stay needs no quorum to matter. And a stay's vote was kept when the join that it was for turned out to have failed.

**Fix.** No claim is chosen while a shrunk job that may still be the job has no process that counts, and an exit from it shows a vote. The vote of a stay in the last winner is computed afresh in each turn.

**Test.** `crates/engine/tests/job/regrowths.rs`: `nor_does_it_survive_the_last_of_them_if_that_dies_untold` and `a_regrowth_that_is_known_to_have_failed_leaves_no_vote`.

**Cost.** Availability: if all the winners die before a regrown job's first call, and one was untold, the rest need their replacements. A vote is still kept if the caller has dropped a communicator that the winner comes from.
