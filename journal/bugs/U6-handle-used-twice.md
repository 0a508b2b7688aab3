# U6: A handle that is used twice loses a piece, and both ends are told that all arrived

**State:** mended.

**How it showed.** A second sender's 300,000 bytes were read as a whole message of 242,656.

**Cause.** The second sender took the first one's place in the session, and numbered its pieces from 0.

**Fix.** A connection is named by its listener and its sender. The first sender to be heard gets the listener, and any other is closed.

**Test.** `crates/graywire/tests/connections.rs`: `a_handle_that_is_used_again_is_refused_and_the_first_connection_is_unharmed`.

**Cost.** Protocol: a number more in each header, which had room for it.
