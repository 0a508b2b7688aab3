# LE1: Ranks that have other NICs on each host never start

**State:** partly mended. Such a job runs, but its gray links may get no verdict, as in the last release.

**Found by.** The testing of the fix of [LK15](LK15-with-a-nic-for-each-rank-a-gray-link-is-never-left.md), which caused it.

**How it showed.** Each rank named one NIC, on a routed network. With n0 and n1 of one host, and n2 and n3 of the other, the job never started. With one odd NIC, a healthy link was condemned.

**Cause.** Rails go by the order of a server's ranks. The sockets were now pinned to NICs that had no route to the rest of such a rail.

**Fix.** A rank's only NIC is pinned only if the rest of its rail is on its subnet, or the routing table chooses that NIC for it.

**What is left.** A socket that is not pinned sends by whichever NIC has the route, so its probes say little of its own link. To mend that, rails would have to be found from the routes.

**Test.** `tools/cli/tests/network/nics.rs`: `ranks_that_have_other_nics_on_each_host_go_by_the_routing_table`, and `known_issue_among_those_a_link_that_loses_what_it_sends_is_not_named`.

**Cost.** One look at the routing table for each server, at the start.
