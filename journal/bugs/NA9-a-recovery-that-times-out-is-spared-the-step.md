# NA9: A `recover` that times out lets a skipping loop mix steps

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** A loop skipped its step after any error, and called `recover` itself. One rank's `recover` timed out, so it skipped one step more than its peer. It showed in 3 jobs of 3.

**Cause.** That error has no place in the count of calls, so nothing evened it out.

**Fix.** A caller that has heard it needs a step. [A shrink's own timeout](FA4-a-resync-that-times-out-is-spared-the-step.md) was exempt at first. A blocking call's own recovery is exempt, since that call is counted.

**Test.** `crates/engine/tests/job/histories.rs`, `a_recovery_that_times_out_stops_one_caller_alone_and_so_calls_for_a_step`.

**Cost.** A loop that tries `recover` again must resync instead, or set `retry_in_place`.
