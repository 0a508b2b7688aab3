# OF5: A drained cable carries all the payload

**State:** open.

**Found by.** The testing of the operator's tools.

**How it showed.** Each rank named one NIC, and one host's were in another order, as in [LE1](LE1-ranks-on-other-rails-never-start.md). `drain` succeeded, and that NIC went on to send 17 MB where its sibling sent 1.

**Cause.** Such sockets are not pinned, so the routing table chooses their NIC.

**Fix.** None was built. To refuse a drain wherever a socket is not pinned would refuse sound ones, where rules of routing by source keep each address on its own NIC.
The cause goes only once rails are found from the routes.

**Test.** `tools/cli/tests/network/nics.rs`: `known_issue_among_those_a_drained_cable_keeps_its_payload`.
