# PY2: Beside Gloo, a recovery with no step adds up different steps

**State:** mended.

**Found by.** The testing of the Python client.

**How it showed.** The default group was Gloo's, with rows and columns of Graywire's, and one rank was late for its row. After `graywire.torch.recover()`, twelve sums mixed two steps.

**Cause.** The recovery took the first group to span the others, and gave those step 0. The first's engine knew of no other use.

**Fix.** Such groups are all resynced at once, with the caller's own step (`recover_each`). An engine is told if its caller has used another, and then refuses a missing step.

**Test.** `python/tests/test_errors.py`, `test_an_error_in_a_row_beside_gloo_stops_the_columns`. `test_whole_programs.py` draws such programs.

**Cost.** A mismatch tells of one group only, so ranks may need several rounds to reach the highest step.
