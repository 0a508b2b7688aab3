# X8601: A liveness connection still outlives its processes after a long pause, or an exit in a cut

**State:** partly mended. A port is now held for an hour at most, where connections are signed. It is a hole in the fix of [X7801](X7801-liveness-connections-outlive-their-processes.md).

**Found by.** An independent tester of that fix, with real processes.

**How it showed.** One of three hosts' ranks was paused for 75 s, and the others were killed meanwhile. Once all had gone, its host kept eight sockets in `LAST-ACK`. A pause of 45 s left none.
And a paused rank that had been shrunk away was killed during a cut of 2 s. The others, killed after the cut had healed, left eight in `FIN-WAIT-1`, which were still there after two minutes. Without the cut they left none.
So does every rank that had a connection to a server which stays silent.

**Cause.** A kernel forgets a connection, and its secret, 60 s after its FIN was acknowledged (`tcp_fin_timeout`), or at once if it resets it over an unread status. It then drops the other end's signed FIN, which was repeated for 24 days.

**Fix.** A rank that reads a signed FIN gives its own only 2 s, so one that wakes from a pause leaves nothing. Every other signed connection has an hour, which its running process renews each minute
for as long as anything is unacknowledged. So no cut ends a running rank's connection, and a dead rank's lasts an hour more at most (`Connection::renew`).

**What is left.** That hour, after a rank is killed while it is paused, beside a silent server, or after a peer that was killed in a cut. Its kernel cannot tell a peer that has forgotten the connection from a cut, and must repeat the FIN through a cut, since that tells of the exit.
A connection that is not signed keeps its 24 days, since the resets of a kernel that had given up could be taken for an exit. It lasts only while its peer's server is silent.
`ss -K state fin-wait-1 state last-ack`, with a filter for the job's addresses, frees the ports at once.

**Test.** `watch/liveness_connection/tests.rs`, `a_kernel_tries_for_as_long_as_its_process_runs_and_only_an_hour_more`. `python/tests/test_orphans.py`: `test_a_rank_that_wakes_long_after_its_peer_died_leaves_no_socket`,
and for the hour `test_a_rank_that_was_paused_as_its_peer_died_leaves_no_socket`, which is expected to fail, strictly, wherever the kernel can sign. They shorten `tcp_fin_timeout` in a network namespace of their own.

**Cost.** An exit behind a cut that lasts over an hour more is never seen, so its replacement may need `GRAYWIRE_PREDECESSORS_STOPPED`. Nor may that of a rank which was both paused and cut off for an hour. The watch's thread wakes once a minute.
