# OP1: Spines cut a gray leaf off

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** Both uplinks of a leaf lost 0.5%, in a fabric with a shared address or an AS for each spine. The rack had no route for as long as the loss lasted.

**Cause.** Any port that had shared a route passed for an uplink, so each spine took out its link to the leaf, and the leaf followed both.

**Fix.** A link between two agents is no longer hidden from the routing daemon. A detour keeps some of its route's next hops, and at least one, so no choice can part two leaves. See [the journal](../uplinks-that-never-part.md).

**Test.** `python/tests/test_fabric_partings.py`: `test_a_gray_leaf_keeps_its_links_where_two_leaves_share_an_address`. `crates/agent/src/uplinks/tests`: `with_an_agent_on_every_router_no_leaves_are_ever_parted`.

**Cost.** A switch without an up-to-date agent goes on sending by a faulty link between two agents. The rest is in [the journal](../uplinks-that-never-part.md).
