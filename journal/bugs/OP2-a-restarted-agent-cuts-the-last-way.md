# OP2: A restarted agent takes out the last way to a leaf

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** One leaf had a cable out, and another's agent was restarted. When the last way between them lost 0.5%, it was taken out for as long as the loss lasted.

**Cause.** Only a destination that this process had seen with two paths was a reason to keep a link.

**Fix.** A link between two agents is no longer hidden from the routing daemon. A detour keeps some of its route's next hops, and at least one, so no choice can part two leaves. See [the journal](../uplinks-that-never-part.md). The choice has no memory.

**Test.** `python/tests/test_fabric_partings.py`: `test_a_restarted_agent_keeps_the_last_way_to_a_leaf`. `crates/agent/src/uplinks/tests`: `with_an_agent_on_every_router_no_leaves_are_ever_parted`.

**Cost.** A switch without an up-to-date agent goes on sending by a faulty link between two agents. The rest is in [the journal](../uplinks-that-never-part.md).
