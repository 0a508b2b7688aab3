# Z4202: A healthy rank is fenced where its call should fail

**State:** mended. The cause of the second case is inferred.

**Found by.** The outside check on `ab0b4a47`: `names-fabric` with seed 440211, and `steps-skipped` with seed 440433.

**How it showed.** In the first, the first of three servers could hear but not send. Five healthy ranks got `StepFailed`, and the sixth was fenced in two calls, some 10 ms before them and 1.87 s into a deadline of 2 s.
In the second, no node failed. One member of a subgroup of two had an error in another communicator, and the other member was fenced 0.27 s into a deadline of 0.3 s. No result was wrong.

**Cause.** Both fences came before the ordinary ones, at 1.975 and 0.293 s.

In the first, the store was on the server that could not send. A rank whose store had been silent for two margins, and which had not heard from a decider, gave up a fifth of the way into its margin.
But a rank that is no decider hears nothing until the deciders have gone round the store, which may take them over two fifths.

In the second the store was well, so the deadline must have been brought forward for a wait for a core. The margin and every timer then followed the shorter deadline. The peer had no call open, and kept the pace of its last, as in [I4](I4-short-deadline-fences-a-healthy-rank.md).

**Fix.** The early fence is gone, the margin follows the deadline that the caller gave, and the peer keeps the asker's pace. See [the pace of settling](../pace-of-settling.md).

**Test.** `crates/engine/tests/job/hurry.rs`: `a_store_that_has_long_been_silent_takes_nothing_from_the_margin` and `a_deadline_that_is_brought_forward_keeps_its_margin`, which both failed on the old code. `names-fabric` then held in three runs with its seed, and `steps-skipped` in one with its seed and three with others.

**Cost.** A rank that is cut off returns with a tenth of its margin to spare, where it had four fifths. If the store comes back in that time, it may be told `Failed` with another cause than the rest ([X1405](X1405-two-causes-for-one-failure.md)), where it was fenced.
