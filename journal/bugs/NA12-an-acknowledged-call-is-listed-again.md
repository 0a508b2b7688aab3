# NA12: An acknowledged call is listed again after a regrowth

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** A rank acknowledged a committed call in a shrunk communicator, and all went back by `recover`. The origin listed that call again, so the rank skipped a step, and the next sum mixed two. It showed in 4 jobs of 4.

**Cause.** A shrink copies the list of fenced calls, and `acknowledge` emptied only the copy.

**Fix.** It takes those calls from the lists of all the origin's communicators. The tester's program goes on without a resync, so it now needs `GRAYWIRE_RETRY_IN_PLACE`.

**Test.** `crates/engine/tests/job/histories.rs`, `a_call_that_was_acknowledged_after_a_shrink_is_not_listed_again_after_a_regrowth`.

**Cost.** None.
