# KB25: A leaf that starts behind an uplink that is out is never learnt

**State:** partly mended. It is open where the spine has no agent.

**Found by.** A reading of the code.

**How it showed.** A destination that appeared while the only uplink to it was out stayed unreachable until that link was healthy. With `nexthop_compat_mode=0`, no uplink was ever left.

**Cause.** A port that is hidden from the routing daemon shows nothing of where it leads. In that mode a route names only a next-hop object, which the agent did not read.

**Fix.** A link between two agents is no longer hidden, so the destination is reached at once ([the journal](../uplinks-that-never-part.md)). The agent reads next-hop objects.

**What is left.** A port with no agent at its other end may still be hidden, if there are three spines or more. It goes back every 5 minutes, so such a leaf waits that long at most. Nothing on this side of the link can see the leaf sooner, and each return costs 15 s of gray traffic from the spine.

**Test.** `crates/agent/src/uplinks/tests`: `a_leaf_that_starts_behind_a_gray_link_is_reached_at_once`, `behind_a_spine_with_no_agent_it_is_reached_after_one_term_and_for_good` and `known_issue_behind_a_spine_with_no_agent_it_is_not_reached_at_once`. `crates/agent/src/linux/routes/tests.rs`: `routes_of_every_form_get_detours_beside_odd_ones_and_then_need_no_change`.

**Cost.** A switch without an up-to-date agent goes on sending by a faulty link between two agents. The rest is in [the journal](../uplinks-that-never-part.md).
