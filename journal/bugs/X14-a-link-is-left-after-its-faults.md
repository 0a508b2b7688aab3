# X14: The judge calls a verdict false if its leaf's fault had hidden it

**State:** mended. The fault was the judge's.

**Found by.** The simulator's campaign of 104,000 new seeds, at `55962ea`.

**How it showed.** In patient seed 71000721, where switches watch the links, `s0.n0` was taken out 1,005 ms after the last fault had ended. The judge allows 1 s.

**Cause.** The link lost 0.5% from 1,248 to 1,499 ms, and its leaf found that at 1,280 ms. It had been cut off a second earlier, so this was a relapse, with a hold-down of 4 s. But the leaf was losing everything by then,
and tells only of the worse fault. So all links were equally bad, and hosts went on over them. When the leaf returned, at 2,560 ms, it told of the verdict that still stood, and hosts left the link.

That is as it should be: without the leaf's fault, the link would have been out for all that time. The judge dates a reroute by its verdict for just this reason, but took the telling for the finding.
The switch could have passed only by forgiving a relapse whenever its leaf had failed too.

**Fix.** A verdict that directly follows its leaf's own may date from any time among those, within its hold-down. Only a fault of the link itself, and not of its switch or of the ways up, can justify it from then (`lab/judge/src/outages.rs`).

**Test.** `lab/judge/tests/reports.rs`: `a_verdict_that_its_leafs_fault_hid_needs_a_fault_of_the_link_within_its_hold_down`, which also has six reroutes that must still count as false.
`lab/sim/tests/known_failures.rs`: `a_verdict_that_its_leafs_fault_hid_is_not_false` replays the seed.

**Cost.** None. The change to the judge is [recorded](../changed-tests.md#a-verdict-that-its-leafs-fault-hid).
