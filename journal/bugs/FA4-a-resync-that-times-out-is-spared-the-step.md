# FA4: A resync that times out lets a skipping loop mix steps

**State:** partly mended. A shrink's own timeout still calls for no step.

**Found by.** A tester of the first fix of NA9.

**How it showed.** NA9 still showed if the timeout was that of `resync()`, or if a shrink followed it.

**Cause.** The fix counted only `recover`, and spared a shrink.

**Fix.** The timeout of any join with no step calls for a step, whatever follows. To count a shrink's timeout too was tried, and refused the sound retries of nine tests. A loop that skips a step for that timeout, and gives the shrunk communicator no step, still mixes two.

**Test.** `crates/engine/tests/job/histories.rs`, `a_recovery_that_times_out_stops_one_caller_alone_and_so_calls_for_a_step` and `known_issue_a_shrink_that_times_out_calls_for_no_step`.

**Cost.** None.
