# KN13: `recover`'s count of commits can be too low

**State:** impossible.

**Found by.** A reading of the documented limits.

**How it showed.** All members were replaced after one collective, and `recover` gave 0.

**Cause.** A commit is known only to the members.

**Fix.** None is possible while healthy steps go on without the store. If the store is down and every member loses power, what is left is the same whether the last call committed or not. A write to the store before each commit would mend the count, and end that promise. Writes in the background would only make the count less wrong, and were not tried.

**Test.** `python/tests/test_limits.py`, `test_the_count_of_commits_outlives_every_member`, which is expected to fail.

**Cost.** None.
