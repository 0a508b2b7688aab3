# LE2: Two links that were left are called in use on a routed network

**State:** partly mended. It remains in a job of two servers.

**Found by.** The testing of the fix of [LK15](LK15-with-a-nic-for-each-rank-a-gray-link-is-never-left.md).

**How it shows.** Each NIC has a subnet, and reaches every other. One host's first link and another's second lose 5%. `status` says that both are in use. They are not: in 3 s each sent 1 MB, and their siblings 20 MB.

**Cause.** From reading. `status` assumes that separate subnets have no route between them, and so that these two hosts need one of those links. The ranks' search has found a path across the rails, of which `status` knows nothing.
Before LK15's fix, a job with a NIC for each rank assumed the opposite, which was [G17](G17-the-last-rail-is-drained.md).

**Fix.** With three servers or more, `status` now counts on a third that has a working rail to both ([OF1](OF1-links-that-were-left-are-called-in-use.md)), and the finder's script then held.

**What is left.** Two servers have no third. Ranks would have to report the crossing paths that have answered, which was not tried. The error is on the safe side: it says to keep a cable that could be pulled.

**Test.** `tools/cli/tests/network/routed.rs`: `of_three_servers_links_that_were_left_are_called_free`, and `known_issue_of_two_servers_links_that_were_left_are_called_in_use`.
