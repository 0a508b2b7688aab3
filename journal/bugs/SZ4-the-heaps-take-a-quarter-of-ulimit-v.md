# SZ4: The heaps take a quarter of `ulimit -v`, however little is free

**State:** mended.

**Found by.** The testing of size and shortage.

**How it showed.** With `ulimit -v` of 32 GiB and a mapped data set of 25 GiB, two ranks of a host could not sum 4 KB.

**Cause.** The heaps took a quarter of the limit, however little of it was left.

**Fix.** They take a quarter of what is left when the rank starts. Neighbours that then differ are served by [F5](F5-unequal-ulimit-v.md)'s fix. [CB13](CB13-arenas-take-a-neighbours-window.md) keeps that room free.

**Test.** `a_program_may_have_used_most_of_its_address_space` in `crates/graywire/tests/limits.rs`.

**Cost.** None.
