# A8: Among three hosts, a link that receives nothing is never left

**State:** partly mended. It still stays while one of the other two is paused or out of service.

**How it showed.** 16 onsets of 18 were still in service after 4 s. With four hosts, or in the other direction, all were left.

**Cause.** A NIC with fewer than three reflectors on its rail also asks NICs of other rails in a silence, and any echo ended the silence. Linux takes a datagram for any of its addresses on any NIC. So where no router joins the rails, the
probe left by the deaf link and the echo came in by a sound one.

**Fix.** Such an echo now shows only that the link sends. The link is dead all the same if both reflectors on its rail are running and silent, for one grace longer than usual. If they are the dead ones, they have said so by then.
Nor is the silence of another rail's NIC evidence any more, since there may be no route to it. That took about five wrong verdicts out of 1,500 seeds of `campaign --direct`, and one right one out of seed 3000260, whose rail had no other link left.

**What is left.** With one reflector, a deaf link sees just what a healthy one sees when that reflector's link is dead. The kernel could say by which NIC an echo came, but for both it would be the other one. A loss of 90% is X1001.
If two of the rail's three links die together, the third cannot tell that from being deaf, and may be left before their verdicts come, as in `campaign --direct` seed 7170398. One of the dead may then stay, with no partner on its rail.
Beside a paused rank, a link that loses 5% both ways also stayed for all of its 600 ms, in 4 of the check's onsets over three runs (`direct-paused`). That was not traced, and has no test of its own.

**Test.** `crates/probe/tests/blame.rs`: `among_three_servers_an_echo_by_another_nic_does_not_clear_a_deaf_link`, `it_still_clears_a_link_whose_reflectors_are_dead_or_paused`,
`known_issue_among_three_servers_a_deaf_link_stays_while_a_reflector_is_paused` and `known_issue_among_three_servers_two_dead_links_take_the_third_with_them`.

**Cost.** Such a link takes 40 ms longer to leave than other dead ones: 120 to 150 ms with real ranks.
