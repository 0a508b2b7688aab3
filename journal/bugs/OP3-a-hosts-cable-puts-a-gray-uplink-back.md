# OP3: Any host's cable puts every gray uplink back for 15 s

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** A host under another leaf lost its carrier. A leaf then sent by its uplink that lost 5% for 13.7 s.

**Cause.** The agent could not see where a hidden link led, so it took any vanished destination for a lost leaf.

**Fix.** A detour stands for as long as the verdict, and the link is not hidden, so nothing needs a recall. See [the journal](../uplinks-that-never-part.md). Where the spine has no agent, a hidden port still goes back to FRR for 15 s. The detours then keep the leaf's own traffic off it, but the spine's uses it.

**Test.** `python/tests/test_fabric_partings.py`: `test_a_gray_uplink_stays_out_when_a_host_goes_and_serves_a_leaf_that_starts_behind_it`. `crates/agent/src/uplinks/tests`: `a_hosts_flaps_put_no_traffic_on_a_gray_uplink`.

**Cost.** A switch without an up-to-date agent goes on sending by a faulty link between two agents. The rest is in [the journal](../uplinks-that-never-part.md).
