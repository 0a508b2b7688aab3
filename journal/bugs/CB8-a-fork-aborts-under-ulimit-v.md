# CB8: A fork aborts a rank that is short of address space

**State:** mended.

**Found by.** The testing of the fixes for the clients' exits and forks.

**How it showed.** Under `ulimit -v`, a fork in the middle of a large call gave SIGABRT.

**Cause.** KN9's fix copies up to the whole output.

**Fix.** The copy is a file in memory, which takes no address space. A first fix tried to allocate it, and the rank still died in one run of two. A second made no copy unless 64 MB were left, so the child could inherit a mixture.

**Test.** `python/tests/test_forks.py`, `test_a_fork_with_no_room_for_a_copy_harms_neither_the_rank_nor_the_child`.

**Cost.** A descriptor for each half-written output, during the fork.
