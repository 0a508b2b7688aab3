# G5: A stuck pipeline is HEALTHY

**State:** mended.

**Found by.** The testing of the operator's tools, at `7c2265bb`.

**How it showed.** Stage 0's loader hung, and the others waited in `receive`. `status` said HEALTHY.

**Cause.** Blame began only at an open collective.

**Fix.** It also begins at a message, once no rank has finished anything for 5 s. The message's age alone would blame a sound job for a receive that was posted early.

**Test.** `python/tests/test_status.py`, `test_a_rank_is_named_though_no_collective_is_open`.

**Cost.** A stuck pipeline is named after 5 s. A receive from any rank names nobody.
