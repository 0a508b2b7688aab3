# BK3: The upgrade step said that clocks, dated folders and drawn seeds need nothing

**State:** mended.

**Found by.** [The attempt to break the five rules](../checks.md#the-five-rules-against-wrong-answers), on `a60cc0b2`.

**How it showed.** Four scripts resumed at `7b8df9d9`, and now went back to `start` with a warning. Their steps could reach `int(time.time())`, `time.perf_counter_ns()`, a date from which they made a folder's path, or an `args` that held a drawn seed.

**Cause.** The misses are right, since any of those may seed a step. The changelog and the guide excused more than the code does.

**Fix.** Both now say which forms need `ignore`.

**Test.** None is new. `test_q5_a_drawn_seed_and_an_ignored_name_do_not` has the remedy.

**Cost.** None.
