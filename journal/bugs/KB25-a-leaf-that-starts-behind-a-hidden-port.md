# KB25: A leaf that starts behind an uplink that is out is never learnt

**State:** mended.

**Found by.** A reading of the code.

**How it showed.** A destination that appeared while the only uplink to it was out stayed unreachable until that link was healthy. With `nexthop_compat_mode=0`, no uplink was ever left.

**Cause.** A port that is hidden from the routing daemon shows nothing of where it leads. In that mode a route names only a next-hop object, which the agent did not read.

**Fix.** No link is hidden any more, so the destination is reached at once ([the journal](../uplinks-that-never-part.md)). The agent reads next-hop objects.

**Test.** `crates/agent/src/uplinks/tests`: `a_leaf_that_starts_behind_a_gray_link_is_reached_at_once`. `crates/agent/src/linux/routes/tests.rs`: `routes_of_every_form_get_detours_beside_odd_ones_and_then_need_no_change`.

**Cost.** A switch without an up-to-date agent goes on sending by a faulty link. The rest is in [the journal](../uplinks-that-never-part.md).
