# RD4, SE1 and SE3: An uncaught exception passes for a close in good order

**State:** partly mended.

**Found by.** The check of clients' records.

**How it showed.** A worker raised, and the others' receives from anyone timed out and named nobody.

**Cause.** The interpreter's exit said goodbye, whatever had caused it.

**Fix.** After an uncaught exception it leaves as a crash does. A `with` block or a `finally` that closes first is still a close in good order, since that exception may yet be caught (SE3). At first an exception that pytest had caught counted too, as the testing of the fixes of starts found (SE1).

**Test.** `python/tests/test_exits.py`, `test_a_rank_that_dies_of_an_exception_is_named_at_once`. For SE1, `test_an_exception_that_a_test_runner_has_caught_is_no_crash`. Expected to fail: `test_known_issue_a_rank_that_raises_in_a_with_block_is_named_too`.

**Cost.** The others' messages fail when a rank raises, as when it is killed.
