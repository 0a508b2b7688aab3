# CE1: Ranks that must resync join again, and sum two steps

**State:** mended.

**Found by.** A lead from the testing of the record of errors.

**How it showed.** A survivor called `recover` with no error of its own, and a replacement joined it. Both had `must_resync`. They called `init` again, closed or not, and the survivor's step 5 could be summed with the other's step 0.

**Cause.** A later job inherits the errors that its process was handed, and neither had been handed any.

**Fix.** A join of the job that leaves it in need of a step is written to [the record of errors](../record-of-errors.md), until a resync or a collective succeeds.

**Test.** `python/tests/test_errors.py`, `test_ranks_that_must_resync_and_have_had_no_error_cannot_join_again_instead`.

**Cost.** Such ranks must give their step in the next job, as those that had an error always had to.
