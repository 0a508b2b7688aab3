# FB1: A spine that dies beside a gray uplink parts two leaves

**State:** partly mended.

**Found by.** A tester, on the unchanged programs of 199013a5.

**How it showed.** A gray uplink had been left, and the other spine stopped with its carriers up. No flow of 32 was answered for 8 s, which was BGP's hold time. Routing alone kept 14.

**Cause.** Silence alone is no verdict, so the silent way counted as sound, and the detour kept only that.

**Fix.** A way on which an agent has fallen silent is of unknown harm, and no gray way is dropped in its favour. Warnings pass that on. The leaves are still parted for the second that this takes, and for BGP's hold time if the agent has never met one there. So [`--uplinks report` is now the default](../uplinks-that-never-part.md#why-the-default-went-back-to-report).

**Test.** `crates/agent/src/uplinks/tests/rules.rs`: `a_gray_way_is_not_given_up_for_one_on_which_an_agent_has_fallen_silent`. `python/tests/test_fabric_second_faults.py`: `test_a_gray_uplink_serves_again_when_the_other_way_falls_silent`, and the expected failure `test_known_issue_a_gray_uplink_serves_again_when_a_spine_with_no_agent_dies`.

**Cost.** While an agent is down, its neighbours follow their routes and send warnings, and a gray link beside it may carry traffic.
