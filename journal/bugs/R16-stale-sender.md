# R16: A rank that was out of touch sends into a link that has been left

**State:** partly mended. Cuts of under 100 ms are left, and some of two servers in direct mode.

**How it showed.** A server was cut off while a link elsewhere went gray. When it came back, payload entered that link, 352 ms after the onset.

**Cause.** The rank had yet to hear the verdict, and its transport sent again what was not acknowledged. When the verdict came it was no longer fresh, so the link was used for the debounce's 100 ms as well.

**Fix.** A monitored NIC that has asked in vain and heard nothing at all for 100 ms sends its segments without their contents. When it hears anything again it sends only acknowledgements for 25 ms, in which those who have
news for it repeat that (`transport/src/outage.rs`). And messages avoid a lossy link while its verdict is debounced. Of 40 random partitions, 29 leaked before and none does now. With the wait alone 23 did, and with the debounce's change too, 9.
Avoiding a drained link in its debounce as well made campaign seed 72 count an idle link.

The monitor's own frames count as asking. Until they did, a rank with nothing to send in the cut leaked in 19 of 20 runs with hosts alone; now it does in none.

**What is left.** At most a window of payload enters the link, in the 20 ms until the news is repeated.

- *A cut of under 100 ms.* That payload is within the 200 ms unless the verdict took over 80. With a limit of 25 ms none of 30 cuts of 30 to 99 ms leaked, where 9 had. But that is as long as the wait, so a NIC
  that hears a frame only every 50 ms would go from each wait into the next outage, and never send. A limit of 50 ms mended the cuts above it, and was taken back: a link that stalls for 66 ms then waited after each stall, which took
  `regret`'s draw 0 from 1.20 to 1.35, and 24 more calls failed in 1,500 seeds. No limit covers every cut, since one that falls between two of the monitor's frames shows nothing to the rank.
- *Two servers in direct mode,* where one paused rank silences its rail just as a cut does. The verdict must be given in the first 2 ms or so of the cut, since it needs the other server's echoes. Waiting there too was tried twice. It once failed a call
  that had time to end (direct seed 2420), and of 24 cuts near the verdict 4 leaked with it and 4 without.

There the faulty link now [waits before it answers](../slow-links.md#the-leak-after-a-cut), which mends the cuts just before a verdict, but not all of the known issue's.

Which cuts of two servers leak moves with any change of timing, since it hangs on whether the server that is cut off has evidence enough to blame its own end. At the last count 1 seed of 12 did.
So the known issue's test now has the carrier give the verdict, and the test beside it, which expects no leak, still passes partly by luck (BU61).
A later search of 82 other onsets, with eight cuts each, found no leak. Nothing was changed to explain that, so the bug stays open.
[A later trial](../fewer-bytes.md#what-each-change-gained) leaked by a flow that had been idle throughout the cut, and so sent its next piece with no probe before it.

A job whose prober [stands by](../one-detector.md) for another's cannot tell a cut from a quiet link, and does not wait either.
In direct mode a rank's sockets on NICs that other ranks monitor do not wait. No leak by them was found in 24 cuts of a rank whose own link was out. Having them wait made 36 more calls fail in 500 direct seeds, so they do not.

**Test.** `lab/sim/tests/gray_links.rs`: `a_rank_that_was_cut_off_sends_nothing_into_a_link_that_is_out` and the two that begin `nor_does_one`; `known_issue_a_cut_of_under_100_ms_hides_a_verdict` and
`known_issue_one_of_two_servers_cannot_tell_that_it_was_cut_off`. `lab/sim/tests/direct.rs`: `a_pause_on_the_only_other_server_is_no_outage`.

**Cost.** A step that spans a partition, or begins as one ends, takes 10 to 25 ms longer. In 2,000 campaign seeds 12,901 calls failed, where 12,793 had.
A segment with no contents is now a `PathCheck` frame.
