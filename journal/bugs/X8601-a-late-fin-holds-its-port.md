# X8601: A liveness connection still outlives its processes after a long pause, or an exit in a cut

**State:** open. It is a hole in the fix of [X7801](X7801-liveness-connections-outlive-their-processes.md).

**Found by.** An independent tester of that fix, with real processes.

**How it showed.** One of three hosts' ranks was paused for 75 s, and the others were killed meanwhile. Once all had gone, its host kept eight sockets in `LAST-ACK`. A pause of 45 s left none.
And a paused rank that had been shrunk away was killed during a cut of 2 s. The others, killed after the cut had healed, left eight in `FIN-WAIT-1`, which were still there after two minutes. Without the cut they left none.
So does every rank that had a connection to a server which stays silent.

**Cause.** A kernel forgets a connection, and its secret, 60 s after its FIN was acknowledged (`tcp_fin_timeout`), or at once if it resets it over an unread status. It then drops the other end's signed FIN, which is repeated for 24 days (`never_give_up` in `watch/handshake.rs`).

**What is left to try.** A process that closes a connection could first shorten its `TCP_USER_TIMEOUT`. That does not help one that is killed while it is paused.
Meanwhile `ss -K state fin-wait-1 state last-ack`, with a filter for the job's addresses, frees the ports.

**Test.** `python/tests/test_orphans.py`, `test_a_rank_that_was_paused_as_its_peer_died_leaves_no_socket`, which is expected to fail. It shortens `tcp_fin_timeout` in a network namespace of its own.
