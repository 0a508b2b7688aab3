# ST9: A stateful firewall hides exits

**State:** mended.

**Found by.** The testing of starts, at `7c2265bb`, whose lines are cited.

**How it showed.** Hosts had the usual rule `ct state invalid drop`, and a firewall's memory of 4 s. A rank that was killed after 8 s was reported after 19.2 s of a deadline of 20, in 4 runs of 4.

**Cause.** Liveness connections are idle. The firewall forgot them, and then dropped their FIN.

**Fix.** The kernel sends a keepalive on each, every [2 to 20 s](AS2-keepalives-are-half-of-a-large-jobs-packets.md), also while its process is paused. A kernel whose keepalives lapse sends a signed reset, which a cut of one direction would let through.
So a running rank turns them off after half an hour of silence, before they lapse, and [a reset alone is no exit](X7004-a-destroyed-socket-passes-for-an-exit.md).

To write the status again and again was rejected. A paused rank would then die with something unread, and its reset would lose its last votes.

**Test.** `python/tests/test_seen_exits.py`, `test_behind_a_firewall_that_forgets_idle_connections`, which failed on the old code. The script that found it then took 0.01 s. The half hour has no test.

**Cost.** Two to four small packets on each connection every 2 s. A connection that has been cut for longer than the firewall remembers, or for half an hour, can still be forgotten.
