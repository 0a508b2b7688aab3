# VB3: After a reset, a lost handshake or a firewall's refusal passes for an exit

**State:** mended. It was a hole in the second fix of [X7004](X7004-a-destroyed-socket-passes-for-an-exit.md).

**Found by.** The testing of the core's fixes.

**How it showed.** A rank's sockets were destroyed with `ss -K`. Its host then lost incoming TCP data for 6 s, or the rank was paused and its firewall rejected new connections. It got `Superseded`.

**Cause.** Whoever answered the new dial and did not prove itself was taken for another process. And a dial gives the same error for a firewall's ICMP as for a closed port.

**Fix.** The listener's nonce begins with four bytes that follow from the key and its process, so its first word shows whether it is another. A handshake that fails proves nothing. Nor does a refusal that has left an ICMP error on the socket.

**Test.** `crates/watch/src/liveness_connection/tests.rs`, `a_reset_is_no_exit_though_the_next_handshake_is_never_finished`, which failed before. The firewall's case was checked only by the script that found it, which holds in both.

**Cost.** The listener's nonce has 95 random bits, where it had 127.
