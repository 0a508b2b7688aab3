# R14: Two leaves with no clean spine in common go on using gray uplinks

**State:** partly mended. Payload leaves them, dead or lossy, and the repro's steps then cost 1.145. Longer steps cost 1.22 to 1.24, and the attempts at that failed.

**How it showed.** Two leaves of a rail each had a gray uplink, to different spines. Payload never left them, and steps cost 1.65 times as much.

**Cause.** A leaf told its hosts to leave only if all of its own uplinks were faulty.

**Fix.** It also does so if only a lossy uplink leads to an earlier leaf of its rail (`Switch::is_parted`). One of the two is enough. A leaf also avoids an uplink that only its spine has found faulty.

If the later leaf's uplink is *dead*, it has no fresh word from that spine, and cannot tell being parted from the earlier leaf's death. So the earlier leaf leaves, after 96 ms. A later leaf that has left
tells every spine that it cannot be reached, which keeps the earlier from leaving too.

The repro cost 1.155 until its call was cut into [eight rounds](R9-short-calls.md).

**What is left.** Leaving a leaf takes 2 of the repro's 16 links, so its bytes alone cost 16/14 = 1.143. A step of one call has idle time to spare, but in one of four calls 15% leaves 0.6% for all else, and it costs 1.22. Relieving the two servers by only 75% of their loss
made it 1.20, and channels of one width 1.34. Detours that cross rails, so that the other leaf's links stay busy, made it 1.64. None was kept.

So the 15% needs the leaf's links to stay in use among themselves. A verdict names a link and not a pair of leaves, so that takes a new kind of verdict, and of plan, which was not built.

**Test.** `lab/link/tests/detection/patterns.rs`: `a_leaf_whose_only_way_to_another_is_lossy_is_left`, and `one_of_two_parted_leaves_is_left_whichever_has_the_dead_uplink`; `lab/sim/tests/gray_links.rs`, `a_short_step_can_spare_a_parted_leaf` and `known_issue_leaving_a_parted_leaf_is_dear`.

**Cost.** None.
