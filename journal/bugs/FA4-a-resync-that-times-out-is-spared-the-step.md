# FA4: A resync that times out lets a skipping loop mix steps

**State:** mended.

**Found by.** A tester of the first fix of NA9.

**How it showed.** NA9 still showed if the timeout was that of `resync()`, or if a shrink followed it.

**Cause.** The fix counted only `recover`, and spared a shrink.

**Fix.** The timeout of any join with no step calls for a step, whatever follows. A shrink's timeout was at first left out, since it refused the sound retries of some tests.
But a retry makes the same calls as a loop that skips a step for that timeout, so it now counts too. The manual's loop already gives the shrunk communicator a step.

**Test.** `crates/engine/tests/job/histories.rs`, `a_recovery_that_times_out_stops_one_caller_alone_and_so_calls_for_a_step` and `so_does_a_shrink_that_times_out`.

**Cost.** A program that tries a shrink again must then call `resync(step)`, or set `retry_in_place`.
