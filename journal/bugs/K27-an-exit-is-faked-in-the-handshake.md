# K27, and the handshake of H11: A liveness connection that never opened tells of an exit

**State:** mended.

**How it showed.** On a kernel that cannot sign, 3 s of loss during the handshake had a live rank logged as exited. By reading, a FIN that was forged
before the signing began did the same on any kernel.

**Cause.** The listener counted a connection once it had sent its proof, though the dialler's kernel could still give it up. And what a kernel has
queued before it signs is read afterwards as if it were signed.

**Fix.** The dialler confirms the listener's proof, and only then does the listener count the connection. Once it has begun signing, each end gives
the connection up if any segment has come out of order, and the listener also if anything follows the proof. Without signatures nothing can tell a
forged close from a real one, since the process that would vouch for it has gone. So the end of an unsigned connection is no exit, and a kernel that cannot report segments out of order counts as one that cannot sign.
To dial again, or to ask the rank, was rejected: the stranger can reset each attempt, and a paused rank does not answer.

**Test.** `crates/watch/src/liveness_connection/tests.rs`, `a_dialler_that_gives_up_in_the_handshake_has_not_exited` and
`what_came_before_the_signing_confirms_nothing`, and for a segment out of order `a_close_that_was_forged_ahead_of_the_stream_is_no_exit`.
`crates/graywire/tests/forgery.rs`: `a_forged_reset_is_no_exit_where_kernels_cannot_sign`.

**Cost.** Protocol: one more byte in the handshake. Availability: where a kernel cannot sign, or is older than Linux 5.4, the loss of a whole server was noticed only at the deadline. That is [X4602](X4602-no-exit-is-seen-where-kernels-cannot-sign.md), most of which has since been mended.
