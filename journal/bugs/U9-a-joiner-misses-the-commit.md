# U9 = H12 = A6 = K16: A rank that misses a join's commit is not told of the failure after it

**State:** mended.

**How it showed.** The rank waited in `init`, `subgroup` or `recover` until the job was next whole. If it was resyncing or was a replacement, it then took the count of that later join, and was a step off for ever.

**Cause.** Its vote was carried into the next epoch, whether or not the last one's join had committed.

**Fix.** A member remembers the joins that it has voted for, and takes the commit of one from wherever it comes: its parent, any evidence or close of that epoch, or the root, who repeats it in each later epoch until a collective has committed. Its calls since then fail as usual. Those are ways of being told soon. Safety does not rest on them, or on the log's order: each vote says which joins its member has not heard the end of, and the root commits no join while one of those is known to have committed.

At first this hid a firewall: a rank that could send UDP but not receive it now returned from `init`, and the advice that came with its timeout was lost (`blocked_udp_is_named`). That advice is now logged when its first call fails.

**Test.** `crates/engine/tests/job/joins.rs`, `a_rank_that_misses_a_joins_commit_takes_its_place_from_that_join` and `a_rank_that_is_still_joining_is_told_of_an_exit`; `test_a_fenced_rank_never_rejoins_by_itself` has lost its outside barrier.

**Cost.** One more epoch ends if the member had voted again. Evidence and closes carry the join in place of its count.
