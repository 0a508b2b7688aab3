# X6202: `graywire status --watch` keeps a dead job's store alive, and the next job cannot start

**State:** mended.

**Found by.** An independent tester of operations.

**How it showed.** A job with the default store was cancelled while an operator watched it from another machine. Its store still had the port 15 s later, and the next job failed to start.

**Cause.** A store stays while any holder of the key has been heard in the last 2 s, and took each look for a rank's.

**Fix.** An operator's client says that it is only visiting (`Client::visit`), and the store leaves it out of its census.

**Test.** `crates/join/src/store_daemon.rs`, `an_operator_who_keeps_looking_does_not_keep_a_store_alive`.

**Cost.** Protocol: one request has a new meaning, which the store of an earlier build ignores.
