# LD11: Beside Gloo, a plain retry adds up different steps

**State:** mended.

**Found by.** The following up of other tests' leads.

**How it showed.** The default group was Gloo's, with rows and columns of Graywire's, and one rank was late for its row. The loop repeated its step, and sums were 110 where 20 is right.

**Cause.** Each group has an engine of its own, and an error marked only that one.

**Fix.** Jobs that one thread has used share [the record of errors](../record-of-errors.md). torchft's quorums are left out, since torchft answers for their steps.

**Test.** `python/tests/test_errors.py`, `test_an_error_in_a_row_beside_gloo_stops_the_columns`.

**Cost.** An error in one job calls for a resync in the thread's others, though they may have nothing to do with it.
