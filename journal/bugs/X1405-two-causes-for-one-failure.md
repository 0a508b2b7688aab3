# X1405: One failure is given two causes

**State:** open. It is a cost of A5's fix, and of O1's. The outcome and the step are the same on every rank, but the rank that the error names may not be.

**How it showed.** In the outside check, each half of a split job named a rank of the other: one half had two deciders, and the other the store. But it needs no cut. Ranks that had joined an epoch gave different causes for its end in none of the campaign's first 2,000 seeds,
but in 2 once the store took up to a tenth of the margin longer for each write and each read, and in 32 at a quarter. With a store that forgets it was 12 of 3,000.

**Cause.** A close carries the cause, and there are two ways to choose one: the first in the log, and the one that two deciders stand by. Neither hears of the other's choice in time if the store is slow, and a store that forgets takes a second close.

**Fix.** None was tried. Part of it cannot be mended. Let a rank that reaches the store and no decider say Failed, as it must when the deciders are lost, and let two deciders say Failed without the store, as they must when that is lost.
Each sees the same if the other is only cut off, and they have no party in common, so they cannot agree on a name. The rest can: a member could have two deciders stand by its cause *before* it writes a close, and write without
that only if they are silent. That puts a round trip, or a timeout, into every failure's margin.

**Test.** `crates/engine/tests/job/forks.rs`, `known_issue_all_give_one_cause_though_the_store_is_slow_for_some`.

**Cost.** None.
