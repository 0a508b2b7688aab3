# X6204: `drain` takes the only path between two servers

**State:** mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** Two servers had a subnet for each rail, and `s1.n1` was dead. `graywire drain s0.n0` said that its traffic had moved, though all payload stayed on it. Pulling the cable failed the job.

**Cause.** The command looked for a spare NIC only on the link's own server, and not at whether that NIC could reach anyone.

**Fix.** Where no route is known to join the rails, it refuses an order that would leave two servers of the job with no clean rail in common.

**Test.** `crates/control/src/needs.rs`, `the_last_rail_between_two_servers_is_not_drained`, and through the command `tools/cli/tests/network/nics.rs`, `the_command_does_not_drain_the_last_rail_between_two_servers`.

**Cost.** It also refuses where a router or a third server would have served, since it cannot tell. A rank's overview has one more field.
