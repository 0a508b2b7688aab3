# G6: A rank that holds up a recovery is not named

**State:** mended.

**Found by.** The testing of the operator's tools, at `7c2265bb`.

**How it showed.** A hung rank cost the deadline, and the others waited in `resync`. `status` listed no problem.

**Cause.** No wait to join was counted.

**Fix.** Each rank reports the joins that it waits in, and a member that has not called is late.

**Test.** `python/tests/test_status.py`, `test_a_rank_is_named_though_no_collective_is_open`.

**Cost.** None.
