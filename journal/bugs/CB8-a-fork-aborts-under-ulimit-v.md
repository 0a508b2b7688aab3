# CB8: A fork aborts a rank that is short of address space

**State:** mended.

**Found by.** The testing of the fixes for the clients' exits and forks.

**How it showed.** Under `ulimit -v`, a fork in the middle of a large call gave SIGABRT.

**Cause.** KN9's fix copies up to the whole output.

**Fix.** The copy is made only if it leaves 64 MB. A first fix left no such room, and the rank still died in one run of two.

**Test.** `python/tests/test_forks.py`, `test_a_fork_with_no_room_for_a_copy_does_not_end_the_rank`.

**Cost.** Such a child can inherit a mixture, as before KN9's fix.
