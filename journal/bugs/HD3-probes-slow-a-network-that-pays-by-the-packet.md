# HD3: The hosts' probes slow a job whose network pays by the packet

**State:** partly mended. Probes keep to one budget for a server. On such a network a gray link is found late, and no detector on hosts can be in time there.

**Found by.** [The last runs at size](../last-runs-at-size.md).

**How it showed.** On virtual machines whose eight NICs share one tunnel, a step took 2.5 times as long as with `GRAYWIRE_DETECTION=off`, and longer than Gloo's among 16 servers.
Among 4,096 ranks with one core a server, steps failed a deadline of 20 s, and one failed a deadline of 60 s.

**Cause.** The 200 ms take thousands of probes a second on each NIC, whatever the payload's rate. Each NIC priced them alone, and they slowed down only once they had made a queue.

**Fix.** A server's NICs measure their path together and share [one budget](../one-budget.md), which no loss or delay raises. Where the evidence would take over 15% of the path, the step wins.

**Test.** `lab/sim/tests/tunnels.rs` holds a step to 1.10 times that with detection off. `scarce_paths.rs` has the verdicts, and `known_issue_it_is_not_found_in_time`.

**Cost.** Behind a tunnel of 30,000 packets a second, 0.5% is found in about a second beside payload. An idle link, or a slower tunnel, takes from seconds to minutes. A dead link takes up to 0.3 s longer. Agents avoid all of that.
