# A8: Among three hosts, a link that receives nothing is never left

**State:** mended, but for two links that are dead both ways, which is impossible.

**How it showed.** 16 onsets of 18 were still in service after 4 s. With four hosts, or in the other direction, all were left.

**Cause.** A NIC with fewer than three reflectors on its rail also asks NICs of other rails in a silence, and any echo ended the silence. Linux takes a datagram for any of its addresses on any NIC. So where no router joins the rails, the
probe left by the deaf link and the echo came in by a sound one.

**Fix.** Such an echo now shows only that the link sends. The link is dead all the same if both reflectors on its rail are running and silent, for one grace longer than usual. If they are the dead ones, they have said so by then.
Nor is the silence of another rail's NIC evidence any more, since there may be no route to it. That took about five wrong verdicts out of 1,500 seeds of `campaign --direct`, and one right one out of seed 3000260, whose rail had no other link left.

With one reflector paused, the other is enough if it is silent for that long while its server's other NIC echoes, for then its link hears this one. Were it dead the other way, it would have said so a grace sooner.
And a paused rank's kernel still takes datagrams for its server's other NIC, so that NIC stands in for it in a test of the way up. A link that lost 5% both ways had stayed because its test had only one reflector (`direct-paused`).

Nothing that runs sends on a paused rank's link, so the way down has one reflector, and cannot tell its own loss from that one's. That one can, by its stand-in. So its echoes say when a test has just cleared its way up, and only then may a test with it alone fail.

Two deaf links once took the third with them. Now the answer to a liveness check says whether the reflector hears anybody on its rail. If not, it is no witness for a NIC that hears two others.

**What cannot be met.** If two of the rail's three links die both ways, and no route joins the rails, all three NICs hear nothing, and all get their liveness checks answered. The third sees just what it would if it were dead too, and must then be left.
It has no partner left on its rail, but one of the dead may stay.

**Test.** `crates/probe/tests/blame.rs`: `among_three_servers_an_echo_by_another_nic_does_not_clear_a_deaf_link`, `it_still_clears_a_link_whose_reflectors_are_dead_or_paused`,
`among_three_servers_a_paused_reflector_hides_no_link_that_is_deaf_or_loses_what_it_sends`, `among_three_servers_a_paused_reflector_hides_no_loss_on_the_way_in`,
`among_three_servers_two_deaf_links_do_not_take_the_third_with_them` and `known_issue_among_three_servers_two_dead_links_take_the_third_with_them`.

**Cost.** Such a link takes 40 ms longer to leave than other dead ones: 120 to 150 ms with real ranks. An echo and a liveness check each carry one more flag.
