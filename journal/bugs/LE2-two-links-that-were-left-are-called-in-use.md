# LE2: Two links that were left are called in use on a routed network

**State:** open.

**Found by.** The testing of the fix of [LK15](LK15-with-a-nic-for-each-rank-a-gray-link-is-never-left.md).

**How it shows.** Each NIC has a subnet, and reaches every other. One host's first link and another's second lose 5%. `status` says that both are in use. They are not: in 3 s each sent 1 MB, and their siblings 20 MB.

**Cause.** From reading. `status` assumes that separate subnets have no route between them, and so that these two hosts need one of those links. The ranks' search has found a path across the rails, of which `status` knows nothing.
Before LK15's fix, a job with a NIC for each rank assumed the opposite, which was [G17](G17-the-last-rail-is-drained.md).

**Fix.** None has been tried. Ranks could report the crossing paths that have answered.

**Test.** `audit/repros/links/LE2-two-gray-links-stay-in-use-on-a-routed-network.py`.
