# X4605: A resync that was told as timed out sets the count back, so two calls have one step number

**State:** mended.

**How it showed.** In the check's `joins-time-out`, on seed 915296. All four ranks called `resync` with a timeout of 0.3 s, and the first was paused for 0.35 s. All timed out. Ranks 2 and 3 then made a call, which failed as step 1717,
and all asked again. The first rank's second `resync` returned OK in 6 ms, and the others' timed out. The next calls of ranks 2 and 3, which were `TimedOut` and `Fenced`, had the place 1717 again. D19 says that a call that failed counts. No call was OK by it.

**Cause.** The first rank woke with the others' votes for the first resync, and not yet with their withdrawals, so its second request committed that. The others took its count when they heard of it, though their callers had been told that it had not happened, and had made calls since.

**Fix.** A member that hears of a resync for which its caller no longer waits keeps its own count if that is the greater (`group/joins.rs`). It is fenced until the next resync, as before, and that takes the greatest count.

**Test.** `crates/engine/tests/job/joins.rs`, `the_calls_that_it_has_made_meanwhile_still_count`. The random callers of `count_fuzz.rs` now check that no place comes twice between two resyncs that they were told of.

**Cost.** None.
