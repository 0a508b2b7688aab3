# OP7: A host's flaps put off the recall by 64 s

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** A gray uplink was out, and a host lost its carrier four times. When a pulled cable made that uplink the last way to a leaf, it stayed out for 64 s.

**Cause.** Each vanished destination caused a recall, and each recall made the next one wait longer.

**Fix.** A link between two agents is no longer hidden from the routing daemon. A detour keeps some of its route's next hops, and at least one, so no choice can part two leaves. See [the journal](../uplinks-that-never-part.md). A port with no far agent may still be hidden. Its recall never waits, and it is the next hiding that does.

**Test.** `crates/agent/src/uplinks/tests`: `with_agents_on_only_some_routers_a_recall_never_waits`, and `with_an_agent_on_every_router_no_leaves_are_ever_parted`, which draws hosts' flaps too.

**Cost.** A switch without an up-to-date agent goes on sending by a faulty link between two agents. The rest is in [the journal](../uplinks-that-never-part.md).
