# RD4, SE1 and SE3: An uncaught exception passes for a close in good order

**State:** partly mended.

**Found by.** The check of clients' records.

**How it showed.** A worker raised, and the others' receives from anyone timed out and named nobody.

**Cause.** The interpreter's exit said goodbye, whatever had caused it.

**Fix.** After an uncaught exception it leaves as a crash does. A `with` block or a `finally` that closes first is still a close in good order, since that exception may yet be caught (SE3). At first an exception that pytest had caught counted too, as the testing of the fixes of starts found (SE1). That was checked by its script alone.

**Test.** `python/tests/test_exits.py`, `test_a_rank_that_dies_of_an_exception_is_named_at_once`. Expected to fail: `test_known_issue_so_is_one_that_has_more_to_end`.

**Cost.** The others' messages fail when a rank raises, as when it is killed.
