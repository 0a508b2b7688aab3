# X2301: Callers whose joins time out in turn never meet

**State:** mended.

**How it showed.** In about one rejoining seed of 3,000, a dozen callers retry `recover` or `resync` for 20 s with no fault, and no join commits. It is older than the arbiter and the nominated close.

**Cause.** A join withdraws its vote a margin before its timeout, which ends the epoch, and then waits the margin out. Once the callers' timeouts are spread evenly, one of them is always in its margin.
That takes at least as many callers as a timeout has margins: 4 in these seeds, and 25 or more with long timeouts. It was read from one seed's trace.

**Fix.** A join or a resync that follows one that timed out ends as soon as it is known to have failed, which is when its withdrawal has ended the epoch with proof that the join did not commit.
Its caller is then away only for as long as it takes to call again. One that may have committed still waits out its margin, and so does a first attempt, which therefore takes its whole timeout as before.

**Test.** `crates/engine/tests/job/joins.rs`, `callers_whose_joins_time_out_in_turn_meet`, with 10 and 40 callers.

**Cost.** A retry's `TimedOut` may come a margin early.
