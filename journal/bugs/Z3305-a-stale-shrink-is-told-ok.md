# Z3305: A rank that missed a regrowth is told that its old shrink has won again

**State:** open.

**Found by.** The outside check's `views-groups`, with seed 330978, on `92cf1b34`.

**How it showed.** Ranks 0 and 1 had won a subgroup's shrink. All four asked to grow whole, and rank 1 was cut off before it was told. Ranks 2 and 3 then won the next shrink, and rank 0 got `LeftOut`.
Rank 1's resync timed out, and it asked to shrink to ranks 0 and 1 again. That returned a communicator at once, where `LeftOut` or a timeout is promised.

**Cause.** Not traced in the engine. By reading, rank 1's stale view still has that communicator, and `pursue_petition` grants it on its old join without asking anybody.

**Fix.** None yet.

**Test.** None yet. `audit/check/run --only views-groups` showed it in one run of four.
A script shows it at will, in the job or a subgroup, and on `cdda146d` too, before views. Four ranks shrink to three. Those ask to resync the whole job, and one is cut off before the fourth asks. The rest shrink that one away, and it then asks for the first shrink again.

**Cost.** Two members get different answers to one shrink. No collective ran on the stale communicator, and its resync gave `LeftOut`. In the script its all-reduce was fenced.
