# X5603: A firewall that admits only the ranks' first source ports makes every few losses a stall

**State:** partly mended. Each NIC still stalls for about 0.6 s once in 100 s. It came with [R6](R6-a-gray-spine-is-never-left.md)'s fix, and the dead spine was worse. `GRAYWIRE_PORTS` avoids it.

**Found by.** The testing of that fix.

**How it showed.** Three real ranks with one NIC each summed 1 MiB. Once they were stepping, their bridge admitted only the source ports in use, and one link lost 0.2% one way. They made 6 to 50 steps a second, where before R6's fix they made 350.

The kernel chooses the first ports as it does the others, so only a rule that is made from a running job can tell them apart. A stateful firewall that admits only replies did not let two or three ranks begin, before that fix or after.

**Cause.** A flow that has moved tries each path in turn, and its acknowledgements take half of its number. So both ends use their first ports again only at path 32, after some 30 unanswered probes of up to 20 ms.

**Fix.** A NIC suspects such a firewall once a flow has gone round all its ports and been answered only on the first, if no other port has been answered for 10 s. Its flows then stay there for 100 s.
Every other unanswered probe still tries another port, so a dead spine is left, and an answer on one ends the suspicion.

Three ranks on four cores made 94 to 101 steps a second with no fault. With the firewall and the loss they made 1.4 to 2.6 before the fix. Now they make 64 to 69 in the first 5 s, and 83 to 89 after that.

An earlier try sent every fourth unanswered probe back to the first path. That gave 56 to 86 steps a second where 370 were possible, since each pair of losses still moved the flow.

**Test.** `a_firewall_stalls_a_nic_once_and_hides_no_way_round_a_dead_spine` in `crates/transport/src/path.rs`, which uses new types and so was not run on the old code. The first stall: `known_issue_a_flow_is_slow_to_return_to_the_only_port_that_passes`.

**Cost.** A cut that happens to end on the first port looks the same to a NIC with one flow, about once in 32. That NIC then keeps a gray spine for 100 s.
