# VB10: An exit that only a reset shows waits for the deadline if its host answers no dial

**State:** open. It is what the second fix of [X7004](X7004-a-destroyed-socket-passes-for-an-exit.md) cost. That bug was worse, since the rules against two jobs trust exits.

**Found by.** The testing of the core's fixes.

**How it showed.** A server's only rank was paused while the others shrank, and so had their votes unread. It was then killed, on a host that is silent at closed ports, as one is whose container has gone.
A subgroup was told after 7.7 s of a deadline of 8 that it had stopped answering. At `7c2265bb` the exit was seen in 0.2 s.

**Cause.** A process that dies with something unread resets its connections. A reset and then silence is also what a living rank gives whose sockets are destroyed behind a firewall, or whose keepalives lapse in a cut of one direction.

**Fix.** None. To believe the silence brings back [VB3](VB3-a-live-rank-passes-for-exited.md). One more connection to each peer, which carries no votes, would always close in good order. That has not been tried.

**Test.** Expected to fail: `python/tests/test_seen_exits.py`, `test_known_issue_of_a_paused_rank_whose_host_answers_no_dial`, which passes if the host answers. Also `audit/repros/VB10-a-reset-exit-is-unseen-if-the-port-is-silent.py`.
