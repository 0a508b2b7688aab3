# L8: Quick flapping hangs `run` and fills the memory

**State:** mended.

**How it showed.** With `pattern = ["1us", "1us"]` the launcher had 2 GiB after 7 s, and never ended.

**Cause.** The coordinator read the clock anew for each change, so it never caught up, and it recorded every one.

**Fix.** It reads the clock once for a batch. A pattern whose phases average under 1 ms is bad input for real processes, and under 100 us for the simulator.

**Test.** `tools/cli/tests/run.rs`: `bad_input_is_named_and_starts_nothing`.

**Cost.** Such patterns are refused.
