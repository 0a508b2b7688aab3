# R9: Short calls miss the 15%

**State:** partly mended. Rings are, and most shapes in direct mode; some there, and two levels with eight NICs, are not.

**How it showed.** One gray link cost a call of 1 MiB 1.25 in direct mode, one of 2 MiB 1.27 on 16 servers in two levels, and one of 1 MiB 1.36 on a ring with four NICs.

**Cause.** A call of one round has no overlap, and a detoured piece waits whole behind its relay's own.

**Fix.** A ring with a much weaker server is now pipelined as the other schedules are, and costs 1.07. In direct mode, a job of up to seven servers of which one is weaker cuts a call of one round in two.
In the simulator that takes four servers from 1.27 to 1.10, and six from 1.18 to 1.05.

**What is left.** In direct mode three servers cost 1.24, where they cost 1.36. Four NICs still cost 1.17, and 100 Gbit/s with jumbo frames 1.21, where it was 1.19.
Pipelining every uneven call was tried. It took the two levels to 1.09 and direct mode to 1.17, in a simulation that charges nothing for a message. But it makes up to five times as many messages,
which `a_lost_link_adds_few_messages` forbids, and real ranks in direct mode are bound by their processors. It was not kept. Two cases are impossible: a call with fewer pieces than NICs, in which some relay carries
two and so takes up to twice as long; and nearly so, two servers, whose 8/7 = 1.143 leaves 0.6%.

**Test.** `lab/sim/tests/gray_links.rs`: `a_short_call_on_a_ring_is_pipelined`, `a_short_call_in_direct_mode_is_pipelined`, and `known_issue_a_short_call_among_three_servers_is_dear`.

**Cost.** Up to four times the messages in such a ring's short calls, and twice as many in such a direct job's. The simulator charges nothing for those, and their processor time on real ranks was not measured.
