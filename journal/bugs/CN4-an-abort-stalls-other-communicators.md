# CN4: One communicator's abort stalls another, over verbs

**State:** open.

**Found by.** The testing of the connectors, at `7c2265bb`, whose lines are cited. No fix has been tried.

D68. **3 of 3; control 0 of 2.**

- **Trigger.** A sender aborts a communicator with 8 MiB open. The receiver, a little behind, posts its receives and gets its error. While that connection stays open, a healthy communicator between the same processes cannot pass 1 MiB, and fails at the deadline.
- **Cause.** `connections/stream.rs:259` returns an announcement though the connection is closed, so line 228 lends after the withdrawal. Its grants destroy each shared lane (`rdma/src/rendezvous/peer.rs:201`), and its unanswered fetches fill all 32 places (`incoming.rs:83`). (From reading.)
- **Fix.** Return the trouble before lending, and drop a `Lend` for a closed connection.
- **Elsewhere.** A `Close` that overtakes announcements for receives already posted.

**Test.** `audit/repros/connectors/CN4-an-abort-stalls-other-communicators.py`.
