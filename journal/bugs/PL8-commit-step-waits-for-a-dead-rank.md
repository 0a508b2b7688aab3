# PL8: After a rank's death the second `commit_step` waits 600 s, and raises

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** A loop that skips a step which got `False` waited out the join timeout in its next vote, and got `TimedOut`.

**Cause.** A blocking call first recovers, which waits for the dead rank's replacement.

**Fix.** The vote gives the recovery one deadline, and then makes its call either way. That call fails without the dead rank, and keeps the count even.

**Test.** `python/tests/test_commit_step.py`, `test_a_dead_rank_says_no_to_every_later_step`.

**Cost.** Each vote after a death takes one deadline.
