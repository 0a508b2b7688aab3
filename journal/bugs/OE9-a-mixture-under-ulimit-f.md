# OE9: Under `ulimit -f` a forked child inherits a mixture

**State:** mended. CB8's last fix caused it.

**Found by.** The testing of the fixes for drains and forks.

**How it showed.** With a limit of 1 MB, 186 of 258 children had half a result.

**Cause.** The child's copy is a file in memory, which obeys that limit.

**Fix.** What the file may not hold goes to a buffer. With no room for that either, [the fork waits](KN9-a-forked-child-inherits-a-mixture.md).

**Test.** `python/tests/test_forks.py`, `test_a_lone_ranks_early_writes_are_undone_whatever_the_limit_on_files`. The other tests there have one server, and so no early writes.

**Cost.** None.
