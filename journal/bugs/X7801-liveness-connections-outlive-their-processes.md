# X7801: Liveness connections outlive their processes by weeks, and hold their ports

**State:** mended for an ordinary end. For the rest, see [X8601](X8601-a-late-fin-holds-its-port.md).

**Found by.** A developer, whose tests began to fail with `EADDRINUSE`.

**How it showed.** A machine that had run thousands of jobs had 54,000 orphaned sockets on its loopback, half in `FIN-WAIT-1` and half in `LAST-ACK`, and no ephemeral port left.

**Cause.** To learn whether a connection that has ended was still signed, its survivor asked the kernel to forget the secret. Its own FIN then went unsigned, and each kernel dropped the other's segments.
Since `7945cef3` a connection never gives up, so that no cut ends it, and the two went on for 24 days.

**Fix.** The kernel is given the secret back (`watch/signing.rs`). Two files of the Python tests left 405 such sockets before, and leave none now.

**Test.** `crates/watch/src/liveness_connection/tests.rs`, `the_end_of_a_connection_is_answered_in_a_way_that_its_kernel_accepts`.

**Cost.** None.
