# Z2301: A call that is refused for want of a step says that a healthy rank abandoned it

**State:** open.

**Found by.** The outside check, in `steps-repeated` with seed 230117.

**How it showed.** A sum of the whole job failed, since rank 1 "stopped answering", and its retry succeeded. The next sum in each row then failed, as it must until the row has been given a step.
But ranks 2 and 3 were told "rank 2 (server 2) abandoned the step". Nobody had abandoned anything, and rank 2 was healthy.

**Cause.** A call on a communicator that needs a step ends the epoch with `FaultReport::Abandoned` (`group/requests.rs`). The first cause stands in for that only until the rank next joins any communicator, and the retry was a join.

**Fix.** None yet. That refusal needs a cause of its own, which says that a step is needed and blames no server.

**Test.** None yet. Open a subgroup of two ranks, have them disagree on a sum of the job, repeat the sum alike, and then sum in the subgroup.

**Cost.** No result is wrong, and the next retry raises `ResyncNeeded`. A program that shrinks away `error.server` would lose a healthy server.
