# H1 = H10: A full pipe or a stalled directory holds a rank for ever

**State:** mended.

**How it showed.** With standard error a full pipe, a rank never returned from the call whose failure it was to log, and a mere verdict froze it. With
a stalled flight directory, `close` and the interpreter's exit hung.

**Cause.** Lines, `tracing` events and a panic's message were written on the thread that keeps deadlines, and the flight record's writer was joined
with no limit.

**Fix.** `background.rs` is a bounded queue with a thread, and lines and records each have one, in NCCL's plugin too. Lines that find no room are
counted in the next. `close` waits a second for both queues, and a breakdown not at all. `graywire trace` waits a second and then reports the
directory. A hook in front of the program's own keeps the engine's panics for the `breakdown` line. An observer still runs inside the turn, as its
documentation says.

**Test.** `crates/graywire/tests/stalls.rs`, `a_full_standard_error_holds_up_neither_a_failure_nor_the_close`,
`a_full_standard_error_holds_up_no_breakdown` and `a_stalled_flight_directory_holds_up_no_close`.

**Cost.** A process that ends without closing, just after an error, may lose its last line. A panic in a `tracing` subscriber now loses that line and
no longer stops the engine.
