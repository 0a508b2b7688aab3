# X5702: With a store that forgets, a healthy rank is now and then fenced or named

**State:** open. Sums, outcomes and steps were right. No fix was tried, and none of the seeds was traced.

**How it showed.** In eight of the forgetful seeds 58000000 to 58019999. The judge finds no reason for a fence in 58003182, 58011741, 58012675, 58014890, 58015024 and 58015212, which have two to seven servers.
The wrong rank is named, or named first, in 58007782 and 58016570. All eight failed before [X4906](X4906-two-rare-seeds-with-a-store-that-forgets.md) and [X5701](X5701-deciders-that-differ-on-the-cause-fence-everyone.md) were worked on, too.
An older build, from before three deciders used rounds, fences a rank in four of these 20,000 seeds, though in only one of the same.

**Test.** `lab/sim/tests/known_failures.rs`, `known_issue_a_store_that_forgets_fences_a_rank`.
