# OP4: Two gray uplinks part two leaves again and again

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** Two leaves' links to different spines turned gray together. Both were taken out, which parted the leaves for 1.4 s, and often again, for up to 17 s.

**Cause.** Each leaf chose alone, both chose again at the same moment after their recalls, and each recall waited longer.

**Fix.** A link between two agents is no longer hidden from the routing daemon. A detour keeps some of its route's next hops, and at least one, so no choice can part two leaves. See [the journal](../uplinks-that-never-part.md). Where the spines have no agents, a leaf keeps more than half of them, so any two leaves share one.

**Test.** `python/tests/test_fabric_partings.py`: `test_two_crossed_uplinks_that_turn_gray_together_stay`. `crates/agent/src/uplinks/tests`: `with_agents_on_only_some_routers_faults_that_begin_together_part_no_leaves`.

**Cost.** A switch without an up-to-date agent goes on sending by a faulty link between two agents. The rest is in [the journal](../uplinks-that-never-part.md).
