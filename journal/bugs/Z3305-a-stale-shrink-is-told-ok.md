# Z3305: A rank that missed a regrowth is told that its old shrink has won again

**State:** mended.

**Found by.** The outside check's `views-groups`, with seed 330978, on `92cf1b34`.

**How it showed.** Ranks 0 and 1 had won a subgroup's shrink. All four asked to grow whole, and rank 1 was cut off before it was told. Ranks 2 and 3 then won the next shrink, and rank 0 got `LeftOut`.
Rank 1's resync timed out, and it asked to shrink to ranks 0 and 1 again. That returned a communicator at once, where `LeftOut` or a timeout is promised.

**Cause.** A shrink to the ranks of the present communicator was answered by that communicator's last join, however old. A rank that is cut off does not see that join's epoch end.
No regrowth is needed: a second shrink that leaves the rank out has the same effect.

**Fix.** A join answers one request. If the caller has been told of the present epoch's join, a shrink ends that epoch and needs a new join, so every member must answer.
A member that missed the commit and asks again has not been told, and still disturbs nobody. A narrower fix, only after a regrowth that is in doubt, would have left the second case.

**Test.** `a_winner_that_is_cut_off_does_not_win_again_by_its_old_join`, in the engine's `regrowths.rs`. `audit/check/run --only views-groups` showed it in one run of four.
A script shows it at will, in the job or a subgroup, and on `cdda146d` too, before views. Four ranks shrink to three. Those ask to resync the whole job, and one is cut off before the fourth asks. The rest shrink that one away, and it then asks for the first shrink again.

**Cost.** Two members get different answers to one shrink. No collective ran on the stale communicator, and its resync gave `LeftOut`. In the script its all-reduce was fenced.
