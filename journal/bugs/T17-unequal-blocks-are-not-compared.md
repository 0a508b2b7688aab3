# T17: Ranks that disagree on unequal blocks, or on a true type, all succeed

**State:** mended.

**How it showed.** A reduce-scatter in blocks of 3, 2, 1 on one rank and 1, 2, 3 on the others returned blocks that overlapped.

**Cause.** The engine saw only an all-reduce of the total. Likewise it saw `uint32` as `i32`, and every 8-bit float as bytes.

**Fix.** `Buffers::meaning` adds words to a call's digest and to its description in errors. Python gives the true type and the blocks'
sizes, for coalesced calls too.

**Test.** `python/tests/test_refusals.py`, `test_ranks_that_disagree_on_blocks_or_on_the_true_type_all_fail`.

**Cost.** A call's signature changes, so ranks of this build and the last cannot mix, as ever. A call whose input and output differ in their
true type raises `TypeError`.
