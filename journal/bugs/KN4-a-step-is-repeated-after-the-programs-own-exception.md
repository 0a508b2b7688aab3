# KN4: A step that is repeated after the program's own exception is summed with the next

**State:** impossible.

**Found by.** A reading of the documented limits.

**How it showed.** One rank catches an exception of its own and repeats its step, with no resync. Its step 1 is summed with the others' step 2.

**Cause.** Graywire sees only calls.

**Fix.** None is possible. Take a right program whose step 2 happens to have step 1's inputs on that rank. It makes the same calls with the same bytes at the same times, and its sum must succeed. Only the caller can tell the two apart, and a label (`step=`) is how it does.
Graywire's own `ValueError` could be counted, but the documents promise that the call can simply be made again, and a program that does so would be refused. That was not tried.

**Test.** `python/tests/test_limits.py`, `test_a_rank_that_goes_back_unsaid_is_not_summed_with_the_next_step`, which is expected to fail without labels, and passes with them.

**Cost.** None.
