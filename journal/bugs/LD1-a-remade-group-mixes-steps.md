# LD1: Beside Gloo, groups that are made again after an error add up different steps

**State:** mended.

**Found by.** The following up of other tests' leads.

**How it showed.** The default group was Gloo's, with rows and columns of Graywire's, and one rank was late for its row. The loop destroyed its groups and made them again. Twelve sums were wrong.

**Cause.** Only a default group inherited an earlier one's error.

**Fix.** All of a process's PyTorch groups have one lineage, and each new one inherits any error that is unanswered.

**Test.** `python/tests/test_errors.py`, `test_an_error_in_a_row_beside_gloo_stops_the_columns`.

**Cost.** If a group is destroyed with its error, the next to be made needs a step, even after the others have recovered. They need not span its ranks.
