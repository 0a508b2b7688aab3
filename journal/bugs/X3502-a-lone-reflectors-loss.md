# X3502: A link with one reflector is left for that one's fault

**State:** partly mended, and the rest impossible: it remains where no third link of the rail answers and no route joins the rails.

**How it showed.** After the fixes of A9, 94 of the first 7,500 seeds of `campaign --direct` left a healthy link, where 83 had. Of the 16 new ones, two had a link that reorders (X3501), one a gray uplink (R6), and four had faults on several reflectors together.
In the others a link had one reflector left, and that was faulty. Seed 4216 is the worst. Two links of a rail of four had mended and were serving their hold-downs when a third went gray. The fourth was left in its place.
The gray one then had no reflector and stayed, and the first two were left again as each returned.

**Cause.** The two ends of one path see the same loss, and each races to leave its own link. That race is older than A9's fixes. They made both ends quicker, and moved the seeds in which the wrong one wins, or both finish.

**Fix.** A link that is out of service but answers now serves as a further reflector beside the last that is fit. Every reflector must show the loss, so it can clear this link and cannot condemn it alone. Its trains count for nothing else.
With that, X3501 and X2902, 25 of the first 2,500 seeds leave a healthy link, against 26 after A9's fixes and 23 before. 33 miss the 200 ms, against 34 and 34.

The kernel now also says by which interface each datagram came. A NIC with fewer than three reflectors on its rail asks those of other rails twice a second, and one whose echo comes in by this very NIC
becomes a reflector like any other. A test with two reflectors takes such a one as its third. That leaves 15 of those 2,500 seeds, of which 1027 is new, and 30 late ones:

| Seeds | Why a healthy link is left |
|---|---|
| 13, 15, 705, 1027, 1121, 1179, 1182, 2113, 2381 | One reflector, and no route between the rails |
| 238, 521, 725, 1491, 2466 | Every path that the NIC has crosses one faulty spine or uplink, and probes cannot choose another. Since flows can ([R6](R6-a-gray-spine-is-never-left.md)), only 238 and 2466 are left |
| 996 | So do those to all three reflectors of its rail. Mended since: see below |

A rail of four or more asks other rails only from the sixth round of a silence, lest a slow router hold up every test. An echo that comes in by this NIC ends the silence, and any other is ignored. That mends seed 996.
Giving such a rail's tests a fourth reflector on another rail mended no further seed.

**Failed attempt.** NICs of other rails were first tried as reflectors without knowing whether they could be reached. Where no route joins the rails each takes 100 ms to prove mute, and the other end's test of its way down then always wins, right or wrong (seed 420).

**What cannot be met.** Without a third link or a route between rails, every frame that crosses A's link crosses B's too. A loss from A to B is then the same to every host whichever is at fault, so no rule always leaves the gray link and keeps the healthy one.
The healthy one has no partner left, so no bandwidth is lost by it. Under libfabric the interface is not known, so a route between subnets is not found.

**Test.** `crates/probe/tests/blame.rs`: `of_a_rails_last_two_links_only_the_gray_one_is_left`, `a_route_between_the_rails_tells_which_end_of_two_servers_is_faulty`, `and_it_clears_the_third_link_of_a_rail_whose_other_two_are_faulty`
and `known_issue_a_lone_reflectors_loss_takes_the_healthy_end_out`. `an_arrival_says_whether_it_came_by_the_sockets_own_interface` is in `crates/net/src/socket.rs`. `a_long_rail_asks_another_before_it_takes_a_dead_uplink_for_its_own_link` is in `lab/sim/tests/direct.rs`.
Two real hosts with a router between their rails left the right link in six onsets of six, within 200 ms.

**Cost.** Such a test waits for the link that is out. By the code, one that lets only a rare echo through can hold it up, and one that has just died does so for 100 ms. So can a slow router, in a job of two or three servers.
Each datagram has one more control message, and each later round of a silence one more probe.
