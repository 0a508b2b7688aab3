# X7004: A running rank whose sockets are destroyed is taken to have exited

**State:** mended. A paused rank whose listening socket is destroyed too, as by `ss -Ka`, or whose firewall then answers dials with resets, cannot be told from a dead one.

**Found by.** An independent tester of operations.

**How it showed.** After `ss -K` on a host, its rank got `Superseded`, and the others were told that it had exited.

**Cause.** The kernel resets a socket that is destroyed, and signs the reset, just as it does for a process that dies with something unread.

**Fix.** A reset that comes with no goodbye is believed only after 200 ms. The dialler connects again at once, and a new handshake with the same process shows that it runs. One that has been answered is given a second more. A close in good order, on any rail, counts at once as before.

**Failed attempt.** The 200 ms alone. A handshake often loses its first signed segment, which TCP repeats only after as long.

**The second fix.** A paused process makes no handshake, but its kernel still accepts a connection. So a reset counts only once a dial to that process is refused, or is answered by another (`liveness_connection/resets.rs`).
The end that had been dialled asks its driver for the other's address, and dials too. A dial that meets silence proves nothing.

*A wrong guess.* At first the answer of another process counted only when that connection ended. But a dialler that has begun to sign never sees the unsigned close, and waited for ever. Nor is a handshake that fails any proof ([VB3](VB3-a-live-rank-passes-for-exited.md)).

**Test.** `crates/watch/src/liveness_connection/tests.rs`: `a_socket_that_is_destroyed_is_no_exit`, `a_paused_rank_whose_socket_is_destroyed_has_not_exited`, which was the expected failure, and `a_reset_is_an_exit_though_a_successor_has_the_port`.

**Cost.** An exit that only resets show is told 200 ms later. If its host then answers no dial, it waits for the deadline ([VB10](VB10-a-reset-exit-is-unseen-if-the-port-is-silent.md)).
