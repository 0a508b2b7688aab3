# X2901: A job's store is taken for a rank's double

**State:** mended.

**How it showed.** After the fix of X2, `init` took 5 s whenever the launcher was process 1 or a subreaper, as a container's entry point is.

**Cause.** The store leaves the rank that started it, keeps that rank's variables, and is adopted by the launcher.

**Fix.** A process that was started to serve a store is no rank (`join/origin.rs`).

**Test.** `python/tests/test_rivals.py`: `test_a_replacement_may_be_an_orphan_as_the_store_or_other_ranks_are`, where the same mistake refuses a replacement.

**Cost.** None.
