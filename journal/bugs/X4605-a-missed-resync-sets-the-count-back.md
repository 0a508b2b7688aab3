# X4605: A resync that was told as timed out sets the count back, so two calls have one step number

**State:** open. It was seen once, and is traced only from the record. No call was OK by it.

**How it showed.** In the check's `joins-time-out`, on seed 915296. All four ranks called `resync` with a timeout of 0.3 s, and the first was paused for 0.35 s. All timed out. Ranks 2 and 3 then made a call, which failed as step 1717,
and all asked again. The first rank's second `resync` returned OK in 6 ms, and the others' timed out. The next calls of ranks 2 and 3, which were `TimedOut` and `Fenced`, had the place 1717 again. D19 says that a call that failed counts.

**Cause.** Probably the first resync committed as the first rank woke, with the count of 1717, and the others took that count when they heard of it. The guarantees allow such a timeout, and fence the rank until the next resync,
but do not say that its count goes back.

**Fix.** None was tried.

**Test.** None. `audit/check/run --only joins-time-out` shows it rarely.

**Cost.** None.
