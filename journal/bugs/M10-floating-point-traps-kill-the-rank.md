# M10: Floating-point traps kill the rank

**State:** mended.

**How it showed.** After `feenableexcept`, a rank died of SIGFPE in `init`.

**Cause.** The engine relies on IEEE 754's defaults, as when the pacer divides by a period of zero, but only sums set them.

**Fix.** The default mode is set around the start, so that every thread inherits it, around all that a caller's thread does in the engine, and on the
thread of NCCL's plugin.

**Test.** `crates/graywire/tests/limits.rs`, `floating_point_traps_are_the_callers_alone`.

**Cost.** None.
