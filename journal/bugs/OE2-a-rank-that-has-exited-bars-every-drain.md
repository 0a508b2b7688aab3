# OE2: A rank that has exited bars every drain

**State:** mended.

**Found by.** The testing of the fixes for drains and `status`.

**How it showed.** On separate rails, all of a job's ranks on another server had exited. The fix of G4 spread the refusal to that job's neighbours.

**Cause.** Such a server seemed to have no working rail.

**Fix.** Rails are judged by verdicts alone.

**Test.** `crates/control`, `an_exit_neither_bars_a_drain_elsewhere_nor_frees_a_link`.

**Cost.** None.
