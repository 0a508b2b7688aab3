# X903: After a signal handler's call, an older result is written over a newer one

**State:** mended.

**How it showed.** Two calls wrote to one strided tensor. A handler made a barrier while the first result was being copied out, and the tensor ended with
the first result, and no error.

**Cause.** Since T11, the handler's call sees both through. The copy that it had interrupted then went on.

**Fix.** The copies run with no Python between them, from a list that is emptied once they are made.

**Test.** `python/tests/test_torch_waits.py`, `test_a_result_that_a_handler_has_seen_through_is_not_written_again_over_a_later_one`.

**Cost.** None.
