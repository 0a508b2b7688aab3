# FB8: Behind a default route or an aggregate, a pulled cable parts two leaves

**State:** partly mended.

**Found by.** A tester, on the unchanged programs of 199013a5.

**How it showed.** Spines gave leaves only a default route. One leaf left its gray uplink, and the far leaf's cable to the other spine was pulled. No flow of 32 was answered in 20 s. Routing alone kept 13.

**Cause.** Every next hop was taken to lead to every address of its prefix.

**Fix.** A default route gives up only dead ways. A leaf cannot tell an aggregate from any other prefix, so that case is open, and [`--uplinks report` is now the default](../uplinks-that-never-part.md#why-the-default-went-back-to-report).

**Test.** `crates/agent/src/uplinks/tests/rules.rs`: `a_default_route_gives_up_only_its_dead_ways`. `python/tests/test_fabric_second_faults.py`: the expected failure `test_known_issue_behind_an_aggregate_a_gray_uplink_serves_when_it_is_the_last_way`.

**Cost.** Traffic that follows a default route stays on a gray uplink.
