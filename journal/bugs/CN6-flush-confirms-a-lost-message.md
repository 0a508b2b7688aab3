# CN6: `flush` and `close` confirm a message that was lost

**State:** mended.

**Found by.** The testing of the connectors.

**How it showed.** `flush` waited during a cut, and another thread called `abort`. Both it and `close` returned `Ok`, and the message never came. An engine's breakdown did the same.

**Cause.** A stopped engine was taken to have delivered everything.

**Fix.** The driver keeps the state of delivery as the engine stops, and answers from that. If it could not be read, the answer is `Stopped`.

**Test.** `crates/graywire/tests/errors.rs`, `a_stopped_engine_confirms_no_message_that_had_not_arrived`.

**Cost.** Rust's `close` repeats the error if it is called again. Python's raises it once.
