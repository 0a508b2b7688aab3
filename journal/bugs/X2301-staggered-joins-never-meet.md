# X2301: Callers whose joins time out in turn never meet

**State:** mended.

**How it showed.** In about one rejoining seed of 3,000, a dozen callers retry `recover` or `resync` for 20 s with no fault, and no join commits. It is older than the arbiter and the nominated close.

**Cause.** A join withdraws its vote a margin before its timeout, which ends the epoch, and then waits the margin out. Once the callers' timeouts are spread evenly, one of them is always in its margin.
That takes at least as many callers as a timeout has margins: 4 in these seeds, and 25 or more with long timeouts. It was read from one seed's trace.

**Fix.** A join or a resync that follows one that timed out ends as soon as it is known to have failed, which is when its withdrawal has ended the epoch with proof that the join did not commit.
Its caller is then away only for as long as it takes to call again. One that may have committed still waits out its margin, and so does a first attempt, which therefore takes its whole timeout as before.

That left each withdrawal to end an epoch. If one rank read the log 0.3 s late, the next withdrawal came before it had heard of the last, and in 19 of 240 random cases 16 or 24 callers did not meet in 20 s.
So a retry that has seen four joins fail, and has spent half its time, casts no vote in the next epoch, and ends. Every caller then has half a timeout before it, and all of 1,000 cases met, with timeouts of 1 to 2 s.
A timeout still had to be over twice as long as the log took to bring a close: with some as short as 0.4 s, 5 of 1,000 did not meet. So a member whose join has timed out now answers a vote of an earlier epoch with that epoch's close,
and asks for its own epoch's if the vote is of a later one. Then 24 callers met in a resync whichever of them read the log late, by 0.6 of their timeout or by all of it. The log must still bring a replacement's announcement, but only once.
A first version withdrew just after the close, when the vote had been cast again, and so kept callers apart while the store was down.

**Test.** `crates/engine/tests/job/joins.rs`, `callers_whose_joins_time_out_in_turn_meet`, with 10 and 40 callers, and `so_do_they_if_an_epoch_is_slow_to_end`.
`and_if_one_reads_the_log_late_by_over_half_their_timeout` has the close that is passed on.

**Cost.** A retry's `TimedOut` may come a margin early, or after half its timeout if four joins have failed meanwhile.
