# X9313: Ranks that call different PyTorch collectives can all succeed

**State:** mended.

**Found by.** An independent tester of the Python clients.

**How it showed.** Of two ranks, one called `gather` and the other `scatter`, and both were OK. So were a `reduce_scatter` of unequal blocks and an `all_reduce_coalesced` of the same blocks.

**Cause.** `gather`, `scatter` and an unequal `all_gather` travel as an all-to-all, and an unequal `reduce_scatter` as an all-reduce. Nothing in the call said what it stood for.

**Fix.** PyTorch's name for it is part of the call's meaning, which all ranks must share.

**Test.** `python/tests/test_refusals.py`, `test_different_collectives_that_travel_alike_all_fail`.

**Cost.** None.
