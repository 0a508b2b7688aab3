# CN4: One communicator's abort stalls another, over verbs

**State:** mended.

**Found by.** The testing of the connectors.

**How it showed.** A sender aborted a communicator with 8 MiB open, and the receiver then posted its receives. A healthy communicator between the same processes failed at the deadline.

**Cause.** The close withdrew the connection's transfers, and the late receive began a new one. Its grants destroyed the shared queue pairs, and its fetches filled all 32 places.

**Fix.** The thread drops a loan for a closed connection. That thread also handles the close, so there is no race, as there would be in a check by the caller.

**Test.** `a_receive_from_a_sender_that_has_aborted_holds_up_no_other_connection` in `crates/graywire/src/connections/lending/tests.rs`.

**Cost.** None.
