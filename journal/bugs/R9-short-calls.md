# R9: Short calls miss the 15%

**State:** partly mended. Rings are, two levels, and most shapes in direct mode. The attempts at the others failed.

**How it showed.** One gray link cost a call of 1 MiB 1.25 in direct mode, one of 2 MiB 1.27 on 16 servers in two levels, and one of 1 MiB 1.36 on a ring with four NICs.

**Cause.** A call of one round has no overlap, and a detoured piece waits whole behind its relay's own.

**Fix.** A ring with a much weaker server is now pipelined as the other schedules are, and costs 1.07. In direct mode, a job of up to seven servers of which one is weaker cuts a call of one round in two.
In the simulator that takes four servers from 1.27 to 1.10, and six from 1.18 to 1.05.

In two levels the cause was another. A degraded server's late piece made a group's sum late, which then queued behind the results of a chunk that was rooted at the same NIC, with three hops still to go. Beside a degraded server,
a short call's chunks that are rooted in a server's own group now go last. That adds no messages, and takes 16 servers from 1.28 to 1.06, 12 from 1.23 to 1.05, and 8 from 1.38 to 1.11.
And beside a much weaker server a short call has eight rounds, not four, which takes four servers of four NICs from 1.22 to 1.14.

**What is left.** In direct mode, with pieces of 60 KiB, a call of 1 MiB costs three servers of eight NICs under 1.15, and of four NICs 1.41. With pieces of 56 KiB the same code gave 1.22 and 1.37. Four servers of four NICs cost 1.17, and 100 Gbit/s about 1.24. Beside a dead link, a call of 2 MiB costs four servers of eight NICs 1.07 to 1.19 ([X5801](X5801-a-dead-link-cost-real-ranks-a-third.md)). The bytes allow 1.03 to 1.07 with four servers
or eight NICs, but only if partial sums and results overlap wholly. With no overlap a server that has lost one NIC in `n` takes `n / (n - 1)`, which is 1.14 or 1.33. Two rounds are between the two, and each further round is more messages for ranks that are bound by their processors.

| Attempt | 3 servers, 8 NICs | 4 servers, 4 NICs | 3 servers, 4 NICs | 100 Gbit/s |
|---|---|---|---|---|
| As it is | 1.21 | 1.17 | 1.26 | 1.25 |
| Four rounds | 1.15 | 1.15 | 1.19 | 1.25 |
| Four rounds, and channels of one width | 1.14 | 1.12 | 1.27 | 1.25 |
| Four rounds, and 60% of the relief | 1.17 | 1.12 | 1.18 | 1.25 |
| Slices of 1 KiB among all relays | 1.15 | 1.20 | | |

None holds on every shape, even in a simulation that charges nothing for a message, so none was kept. Two cases are impossible: a call with fewer pieces than NICs, in which some relay carries
two and so takes up to twice as long; and nearly so, two servers, whose 8/7 = 1.143 leaves 0.6%.

**Test.** `lab/sim/tests/gray_links.rs`: `a_short_call_on_a_ring_is_pipelined`, `a_short_call_in_direct_mode_is_pipelined`, `a_short_call_in_two_levels_is_cheap`, `a_short_call_on_four_nics_is_cheap`, and, expected to fail, `known_issue_so_is_a_short_call_among_three_servers_of_eight_nics` and `known_issue_a_short_call_among_three_servers_of_four_nics_is_dear`.
The first of those two once passed by its seed: on 32 fresh seeds `1e806cca` cost 1.16 to 1.33 times, and later code 1.16 to 1.34.

**Cost.** Up to eight times the messages in short calls beside a much weaker server, and twice as many in such a direct job's. The simulator charges nothing for those, and their processor time on real ranks was not measured.
