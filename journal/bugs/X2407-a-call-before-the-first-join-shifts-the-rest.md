# X2407: A call that is submitted before the first join has ended shifts the rest

**State:** mended.

**How it showed.** In a job of engines, a rank submitted a join and a collective without waiting. The collective was refused and not counted, so its next was added to the other rank's first, with no error.

**Cause.** A process has no count before its first join. The refusal passed for that of an invalid call, but its caller hears of it only when it waits.

**Fix.** Such a call fences its rank until all resync. A blocking call is refused before it reaches the engine, and is uncounted as before. To count it instead would put a replacement thousands of calls behind the others.

**Test.** `crates/engine/tests/job/joins.rs`, `a_call_before_the_first_join_shifts_no_later_one`; `crates/graywire/tests/collectives.rs`, `a_blocking_call_before_the_first_join_is_refused_and_harms_nothing`.

**Cost.** None.

**Tried by another.** The replacements of `count_fuzz.rs` now make calls before they have joined. That showed nothing in some 30,000 seeds.
