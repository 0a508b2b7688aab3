# N3: The plugin fails a peer that is only late to connect

**State:** mended.

**How it showed.** A sender held the receiver's handle while it waited for a third rank, and the punctual receiver got `ncclRemoteError` at the deadline.

**Cause.** `accept` was timed from its first call.

**Fix.** It has no deadline, as in NCCL's own transports. The connecting side reports a peer that it cannot reach.

**Test.** `crates/nccl/src/plugin.rs`: `a_peer_that_is_late_to_connect_is_no_failure`.

**Cost.** A receiver whose sender dies before it has ever greeted waits until NCCL's caller aborts. It cannot tell that sender from a late one, since it has never heard of it.
