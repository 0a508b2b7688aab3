# X7004: A running rank whose sockets are destroyed is taken to have exited

**State:** partly mended. A rank that does not run within 200 ms is still taken so.

**Found by.** An independent tester of operations.

**How it showed.** After `ss -K` on a host, its rank got `Superseded`, and the others were told that it had exited.

**Cause.** The kernel resets a socket that is destroyed, and signs the reset, just as it does for a process that dies with something unread.

**Fix.** A reset that comes with no goodbye is believed only after 200 ms. The dialler connects again at once, and a new handshake with the same process shows that it runs. One that has been answered is given a second more. A close in good order, on any rail, counts at once as before.

**Failed attempt.** The 200 ms alone. A handshake often loses its first signed segment, which TCP repeats only after as long.

**What is left.** A paused process makes no handshake. Its kernel would still accept a connection, but only an end that dials can see that, and an exit must be told within 500 ms.

**Test.** `crates/watch/src/liveness_connection/tests.rs`, `a_socket_that_is_destroyed_is_no_exit` and `known_issue_a_paused_rank_whose_socket_is_destroyed_passes_for_dead`.

**Cost.** An exit that only resets show is told 200 ms later.
