# ST14: A keyless `init` that is tried again never meets

**State:** mended.

**Found by.** The testing of starts.

**How it showed.** One rank was late once, and all 16 tries failed.

**Cause.** Each try, failed or not, chose a new store.

**Fix.** Only jobs that were joined are counted.

**Test.** `python/tests/test_identity_init.py`, `test_a_keyless_start_that_has_timed_out_can_be_tried_again`.

**Cost.** None.
