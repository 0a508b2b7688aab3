# H17 = K18: A result is copied out after the deadline

**State:** partly mended, and the rest is impossible: a copy that is slower than is usual, and than the last one was, can make a call late.

**How it showed.** A broadcast of 2 GiB into fresh memory returned OK after 7 s, with a deadline of 6.

**Cause.** A call could commit until the end of its margin, and the copy had no time kept for it.

**Fix.** The driver gives the engine a deadline that is earlier by the time to copy this result and those of the calls ahead of it (X1303): at 2 GB/s, or 0.5
if `mincore` finds the output's pages missing, and by half the deadline at most. A receive gets the same. A commit cannot be undone, so a rank that is
paused or starved in mid-copy still finishes it.

A slower machine was then late every time. So the driver now times each copy of 32 MiB or more, and allows for the last one's rate and a quarter more, if that is slower (`driver/copy_rates.rs`).
A pause counts for 0.1 s at most. A large call that fails forgets the rate, since the earlier deadline may be why it failed, and only a success could correct that.

**Why the rest is impossible.** A failed call must leave its output untouched, so a copy cannot begin before the commit. Take two runs that are alike until a straggler comes, just before the margin. In one the copy is as quick as ever,
and the call must commit. In the other it is slower by more than the margin. The rank cannot tell them apart, so it commits in both. To allow more than half the deadline for a copy would fail calls whose result
takes longer to come than to copy, as most do.

**Test.** `crates/graywire/src/driver/deadlines.rs`, `results_that_are_long_to_copy_bring_the_deadline_forward` and `a_slow_copy_is_allowed_for_in_the_next_call_and_a_pause_is_not`; `crates/graywire/tests/stalls.rs`, `the_engine_keeps_a_deadline_that_leaves_time_to_copy` and the one after it.
`known_issue_the_first_slow_copy_is_not_foreseen`, in `deadlines.rs`, shows what is left.

**Cost.** Availability: a straggler must come 1 s sooner for each 2 GB of results, or more on a slower machine. With a deadline of 5 s, up to 50 MB costs nothing.
