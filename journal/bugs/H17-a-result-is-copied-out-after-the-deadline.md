# H17 = K18: A result is copied out after the deadline

**State:** mended, for a machine that copies as quickly as is assumed.

**How it showed.** A broadcast of 2 GiB into fresh memory returned OK after 7 s, with a deadline of 6.

**Cause.** A call could commit until the end of its margin, and the copy had no time kept for it.

**Fix.** The driver gives the engine a deadline that is earlier by the time to copy this result and those of the calls ahead of it (X1303): at 2 GB/s, or 0.5
if `mincore` finds the output's pages missing, and by half the deadline at most. A receive gets the same. A commit cannot be undone, so a rank that is
paused or starved in mid-copy still finishes it.

**Test.** `crates/graywire/src/driver/deadlines.rs`, `results_that_are_long_to_copy_bring_the_deadline_forward`; `crates/graywire/tests/stalls.rs`, `the_engine_keeps_a_deadline_that_leaves_time_to_copy`.

**Cost.** Availability: a straggler must come 1 s sooner for each 2 GB of results. With a deadline of 5 s, up to 50 MB costs nothing.
