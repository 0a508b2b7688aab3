# X5603: A firewall that admits only the ranks' first source ports makes every few losses a stall

**State:** open. It came with [R6](R6-a-gray-spine-is-never-left.md)'s fix, and the dead spine was worse. `GRAYWIRE_PORTS` avoids it.

**How it showed.** Three real ranks with one NIC each summed 1 MiB. Once they were stepping, their bridge admitted only the source ports in use, and one link lost 0.2% one way. They made 6 to 50 steps a second, where before R6's fix they made 350.

The kernel chooses the first ports as it does the others, so only a rule that is made from a running job can tell them apart. A stateful firewall that admits only replies did not let two or three ranks begin, before that fix or after.

**Cause.** A flow that has moved tries each path in turn, and its acknowledgements take half of its number. So both ends use their first ports again only at path 32, after some 30 unanswered probes of up to 20 ms.

**Fix.** None. With every fourth unanswered probe sent back to the first path, the job made 56 to 86 steps a second, where the old code made 370 beside it. That mends too little to be worth fewer tries at leaving a dead spine.
A mend would have a NIC remember which of its ports have ever been answered, which was not tried.

**Test.** `crates/transport/src/path.rs`, `known_issue_a_flow_is_slow_to_return_to_the_only_port_that_passes`.

**Cost.** None.
