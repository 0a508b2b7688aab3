# DL2: When most servers have been silent, each survivor puts an exit down to itself

**State:** open.

**Found by.** The simulator's campaign, with seed 7206756, of 12,000. `4c32678a` shows it too. It has not been seen on real processes.

**How it showed.** Of five servers, two were killed and a third was cut off. The exits were seen once the cut had healed. Each of the three survivors then ended the next epoch with itself as the rank that had stopped answering.
That epoch's join had not committed, so no call was given this cause.

**Cause.** By reading: a rank takes its server to be cut off if three of its four targets are silent. It then puts an exit that has no excuse down to itself (`Excuses::trace`). Targets that are since known to have exited still count.

**Fix.** None. To erase a target's silence when its exit is read mended this seed. But `every_stage_names_the_server_whose_links_are_dead` then failed, so it was taken out.

**Test.** `lab/sim/tests/campaign.rs`, `known_issue_survivors_of_most_servers_name_themselves`.
