# LK10: A lost leaf overloads the server that keeps its link

**State:** partly mended. The plan is even, but steps still cost more than if all servers had lost the rail.

**Found by.** The testing of links.

**How it showed.** Four of five hosts lost one rail of two. Steps took 2.9 to 3.2 times as long, where 2.2 is promised.

**Cause.** A plan counted only a server's own excluded links. The fifth passed for whole and got the others' work, though its rail led nowhere.

**Fix.** The planner [weighs what a server can use](../usable-bandwidth.md). The real job then took 2.41 times as long in one run, and 2.20 in another. In a third the fifth link was left too, and it took 1.61. The rest was not traced.

**Test.** `audit/repros/LK10-a-lost-leaf-overloads-the-server-that-keeps-its-link.py`, which shows it only in some runs. In `lab/sim/tests/gray_links.rs`: `the_last_link_of_a_rail_earns_its_server_no_more_work`, whose scenario went from 5.3 to 2.05, and `known_issue_a_rail_that_one_server_keeps_costs_more_than_one_that_all_lose`.

**Cost.** Of 19 simulated shapes, two became slower, by 3 and 13%. A re-plan carries one more word for each degraded server.
