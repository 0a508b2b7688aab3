# R14: Two leaves with no clean spine in common go on using gray uplinks

**State:** partly mended. Payload leaves them; the repro's steps then cost 1.16.

**How it showed.** Two leaves of a rail each had a gray uplink, to different spines. Payload never left them, and steps cost 1.65 times as much.

**Cause.** A leaf told its hosts to leave only if all of its own uplinks were faulty.

**Fix.** It also does so if only a lossy uplink leads to an earlier leaf of its rail (`Switch::is_parted`). One of the two is enough. A leaf also avoids an uplink that only its spine has found faulty.

**What is left.** Leaving a leaf takes 2 of the repro's 16 links, so its bytes alone cost 16/14 = 1.143. To do better, hosts would have to cross rails around the one pair of leaves. If the later leaf's uplink is
*dead*, it has no fresh word from that spine and stays, and the earlier leaf goes on sending by its gray uplink.

**Test.** `lab/link/tests/detection/patterns.rs`: `a_leaf_whose_only_way_to_another_is_lossy_is_left`, and `known_issue_a_leaf_whose_only_way_to_another_is_dead_stays`.

**Cost.** None.
