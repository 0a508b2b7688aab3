# SC4: A retry loop whose pauses are longer than its timeout never meets

**State:** open. No fix is possible without a wrong sum.

**Found by.** The testing of the fixes for sweeps. The fix of ST7 caused it.

**How it showed.** With a join timeout of 2 s and growing pauses, a late rank spent all its tries in catching up.

**Cause.** It must fail as many starts as the other has, and it pauses after each.

**Fix.** None. It gains one timeout in each round, so it catches up at once if the timeout is longer than its pauses, as the default of 600 s is. To let it in sooner is the wrong sum of [ST7](ST7-a-restarted-sweep-meets-the-next-trial.md), which is worse. In the test, rank 1's first `init` must meet rank 0's second. A loop over two trials makes the same calls from the same lines at the same times, and there those two must not meet. Nor may rank 0 wait for rank 1's next try, since its timeout is promised.

**Test.** Expected to fail: `python/tests/test_identity_turns.py`, `test_known_issue_a_late_rank_that_pauses_between_tries_meets_the_other`.
