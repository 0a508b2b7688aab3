# Z3301: `close` returns before an overwritten input has been restored

**State:** mended.

**Found by.** The outside checker, by a script, minutes after results began to overwrite the input in `947ecf3e`.

**How it showed.** Two lone ranks with two workers each shared a core, and summed 192 MiB in place. One called `close` once a quarter of its array had changed, and did not wait for the call.
In two tries of three, 34% and 39% of the array still held the sum when `close` returned. A second later it held the input. So a program that closes and then saves the array could save a mix.
A `wait` after the `close` raised only once the input was back. So did an abandon, a timeout and a signal.

**Cause.** The engine is dropped while a worker is reading the buffer, and the last reader restores it afterwards.

**Fix.** An engine that stops first restores every open call's input. It waits for overwrites that are under way, and for no reader.

**Test.** `an_engine_that_stops_restores_the_input_without_waiting_for_a_reader`, in the engine's `workers.rs`. The check's `loans-closes` closes in the same state, but its six tries did not meet the race.

**Guards.** A place that has been overwritten can be neither read nor overwritten again, and a result that was rolled back cannot commit. `crates/engine/src/loan/tests.rs` has a test of each.
