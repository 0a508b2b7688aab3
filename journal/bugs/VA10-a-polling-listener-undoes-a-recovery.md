# VA10: A listener that polls undoes each recovery

**State:** mended. It came with [V9](V9-an-old-handles-error-shifts-messages.md)'s fix.

**Found by.** The testing of the record of errors.

**How it showed.** A thread polled an `irecv` that `recover` had ended, and then waited on it. The recovered job was refused, in 40 tries of 40.

**Cause.** Only a thread that was blocked in its wait counted as having listened from before the resync.

**Fix.** So does one that has polled for a message, and made no request since. The thread that resyncs has made one, so its own old handles still count.

**Test.** `crates/graywire/tests/errors.rs`, `a_listener_that_polls_stops_nothing_when_a_resync_or_a_close_ends_its_receive`.

**Cost.** A listener that posts its next receive before it waits for the last still calls for a recovery.
