# SC22: A late rank slips a trial, after a join that some ranks missed

**State:** partly mended.

**Found by.** The testing of the fixes for sweeps.

**How it showed.** Three ranks skipped each trial whose start failed, and were late at random by about the join timeout. In 4 runs of 9, one's trial was summed with the others' next.

**Cause.** Failed starts were compared only between ranks that had joined as many jobs. A join that ends at one rank's timeout can succeed on the others, and their counts then differ for good. That was inferred from the failed steps in the two traces, and not traced.

**Fix.** Ranks that had made as many starts by their last job are compared too, and 4 runs of 4 then held. Until they have had another job together, a rank that missed such a join is still not compared. That is a case of [ST7](ST7-a-restarted-sweep-meets-the-next-trial.md).

**Test.** `crates/join/src/turn.rs`, `a_rank_is_late_though_an_earlier_join_succeeded_only_on_the_other`. It was not run on the old code, on which the bug's script failed. Expected to fail: `known_issue_a_rank_that_is_late_straight_after_such_a_join_is_missed`.

**Cost.** None.
