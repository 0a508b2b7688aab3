# Z2302: A starved job of 72 ranks gives one failure two causes, with no cut

**State:** mended, as far as [X1405](X1405-two-causes-for-one-failure.md) can be. Deciders that are stopped for most of the margin cannot be told from ones that are cut off.

**Found by.** The outside check, in `trees-failures` with seed 230118, on `9af1d7ac`.

**How it showed.** Before any fault, 72 ranks shared six cores with other work, and a step ran out of time. 71 were told that "the deadline passed with every rank answering". Rank 32 was told, 0.16 s after the first of them, that "rank 41 (server 10) stopped answering".
The outcome and the step were the same. It was one of 901 failed steps in that run.

**Cause.** That run was not traced. A model of starved ranks gave two causes in 5 runs of 80. A member wrote a close of its own if the deciders had not answered within 25 ms, or closed within 100,
however much of its margin was left. The deciders meanwhile went round the slow store with another.

**Fix.** In a large communicator, a member that knows of no certain cause leaves the close to the deciders until two fifths of its own margin have passed. See [warnings.md](../warnings.md).

**Test.** `ranks_that_are_too_starved_for_that_still_give_one_cause`, in `crates/engine/tests/job/starved.rs`.

**Cost.** If most of the deciders are lost, the failure is known later, though still by the deadline.
