# K30: An error may name a healthy rank

**State:** partly mended. Of several late ranks, one that was not the latest may still be named.

**How it showed.** In campaign seed 112206 the store is down and all other ranks are paused. The one that runs finds that it reaches nobody, and is blamed. Callers shrink by such names.
In seed 9002009 two ranks' calls differ while the store is cut off, and the one that made the right call is told to check its splits.
In leisurely seed 8000026 a partition makes one rank 82 ms late for the next step, and several 150 ms late. The first is said not to have made the call, which it had.

**Cause.** The likeliest rank was named, however weak the evidence. In 9002009 the close, which no longer waits for the store, came before the two had described their calls, and fell back on whichever had not noticed the difference.

**Fix.** A NIC that reaches nobody is held against its rank only if another server is known to be running. Two calls that differ, and have not been described, give a cause of their own, which mentions both ranks and blames neither.

Two rules were tried for the late rank, and neither changed that seed: to excuse it if another was reported to be later, and if it had itself waited for another for half as long. Its peers are seen only by it, and only from its own call on.

**Test.** `crates/engine/tests/job/settling.rs`, `nor_does_one_that_had_lost_the_store_too`. `lab/sim/tests/known_failures.rs`: `those_that_named_a_healthy_rank_pass`, and `known_issue_a_rank_that_was_not_the_latest_is_named`.

The campaign's judge still excuses a name, or the lack of one, where a rank was made late by a fault in its last call (`has_no_culprit` and `long_gap_began`). What they hide is this open part: that such lateness is not traced to its cause.

Five of 5,000 leisurely seeds from 7,000,000 name a healthy rank or nobody, such as 7030145 and 7040354. None was traced.

**Cost.** `Cause` has a new variant, `Unlike`.
