# X2301: Callers whose joins time out in turn never meet

**State:** open.

**How it showed.** In about one rejoining seed of 3,000, a dozen callers retry `recover` or `resync` for 20 s with no fault, and no join commits. It is older than the arbiter and the nominated close.

**Cause.** A join withdraws its vote a margin before its timeout, which ends the epoch, and then waits the margin out. Once the callers' timeouts are spread evenly, one of them is always in its margin.
That takes at least as many callers as a timeout has margins: 4 in these seeds, and 25 or more with long timeouts. It was read from one seed's trace.

**Fix.** None was tried. A join could end as soon as its withdrawal is settled, or its retry could take over at once.

**Test.** `crates/engine/tests/job/joins.rs`, `known_issue_callers_whose_joins_time_out_in_turn_meet`.

**Cost.** None.
