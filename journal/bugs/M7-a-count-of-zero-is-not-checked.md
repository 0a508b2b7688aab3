# M7 = T18: A call whose count comes to zero succeeds with its output unwritten

**State:** mended.

**How it showed.** `all_to_all_single` of two rows among three ranks returned OK and moved nothing. So did an all-gather of nothing into six
elements.

**Cause.** `Call::check` took a length of zero for a side that the member does not have, and skipped it.

**Fix.** A side that a member does not have is now `None`, and every other is checked.

**Test.** `python/tests/test_refusals.py`, `test_a_call_whose_count_comes_to_zero_must_fit_its_tensors`.

**Cost.** None.
