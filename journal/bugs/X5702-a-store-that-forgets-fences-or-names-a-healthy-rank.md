# X5702: With a store that forgets, a healthy rank is now and then fenced or named

**State:** mended. Sums, outcomes and steps were right.

**How it showed.** In eight of the forgetful seeds 58000000 to 58019999. The judge finds no reason for a fence in 58003182, 58011741, 58012675, 58014890, 58015024 and 58015212, which have two to seven servers.
The wrong rank is named, or named first, in 58007782 and 58016570. All eight failed before [X4906](X4906-two-rare-seeds-with-a-store-that-forgets.md) and [X5701](X5701-deciders-that-differ-on-the-cause-fence-everyone.md) were worked on, too.
An older build, from before three deciders used rounds, fences a rank in four of these 20,000 seeds, though in only one of the same.

**Cause.** There were four.

1. In five seeds a fault that came and went had the store restart every few milliseconds. At each restart a rank queued again all that it had written of late ([X1409](X1409-rare-seeds-with-a-store-that-forgets.md)), and its close waited behind the copies until the fence.
2. In 58011741 the store had forgotten an epoch, so a replacement took itself for a member of the next. It nominated a close with no outcome in it, and a decider seconded that, since the cause was its own. A rank that had voted was then fenced.
3. In 58007782 the root and a rank with a lossy link were each silent to the other, and both replied that nothing was wrong. The longer silence decided, by 1 ms.
4. In 58016570 a rank's link was drained and its relay was paused, while the store was cut off. Both were silent, and again the longer silence decided.

**Fix.**

1. An entry is written again at the first, second and fourth restart, and so on. Later evidence replaces earlier, and the reports that have been repeated (`recent.rs`).
2. A process that knows that others joined the epoch leaves its close to them for 250 ms (`ripe_at` in `group/termination.rs`), and they second no close of another roster.
3. All else being equal, the root is not the first to be named, since its other neighbours have not missed it.
4. The silence of a rank that has no link in service counts for an eighth less.

A first attempt held back only those reports that had not been read since their last copy. That left seed 58003182 fenced.

**Test.** `lab/sim/tests/known_failures.rs`: `a_close_does_not_wait_behind_repeated_entries`, `a_process_that_had_no_part_in_an_epoch_does_not_close_it`, `the_root_is_not_named_before_the_only_neighbour_that_misses_it` and `a_rank_whose_link_is_drained_is_not_named_for_its_paused_relay`.

**Cost.** If no process that joined an epoch is left, and the store has forgotten the one before, a recovery takes 250 ms longer.
