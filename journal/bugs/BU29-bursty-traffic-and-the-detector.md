# BU29: With burstier traffic, a loss of large frames was never found, and a lossy spine cost 2.1 times

**State:** open for the spine. The miss of large frames has not been reproduced.

**Found by.** Two seeded tests, under [a change](../several-ranks.md) that was then kept off slow links.

**The spine.** The change only moved a seed. Without it, a spine that loses 10% costs 2.06 times on one seed of eight at 1 Gbit/s, and 2.2 to 2.4 on four of eight at 10 Gbit/s. The others cost 1.1 to 1.5.
It was not traced further, and no fix was tried. It belongs with [R6](R6-a-gray-spine-is-never-left.md): no link is condemned, and each flow must find the other spine by itself.

**The large frames.** The simulator never gives the proof of fast links that turns the burstier mode on, so no test can use it. With a patch that forces it, a link that lost all its large frames was left in 71 to 88 ms at 100 Mbit/s, and 23 to 49 ms at 10 Gbit/s, on six seeds each.
Unpatched, it took 98 to 141 ms and 29 to 42 ms.

**Test.** `lab/sim/tests/hosts_alone.rs`: `known_issue_a_spine_that_loses_much_may_still_double_a_steps_time`, and, for the usual traffic only, `a_busy_link_that_loses_its_large_frames_is_left`.
