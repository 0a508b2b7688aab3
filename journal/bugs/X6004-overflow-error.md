# X6004: A negative member, tag or step raises `OverflowError`

**State:** mended.

**Found by.** An independent tester of the core.

**How it showed.** `receive(array, -1)` and the like raised `OverflowError`, where `ValueError` or `TypeError` is promised. Nothing was counted or harmed.

**Cause.** PyO3's conversion to an unsigned number came before the library's own checks.

**Fix.** Those arguments, and times that are too long to hold, raise `ValueError`.

**Test.** `python/tests/test_counting.py`, `test_a_number_that_is_out_of_range_is_a_value_error`.

**Cost.** None.
