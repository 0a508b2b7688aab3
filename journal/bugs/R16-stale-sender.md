# R16: A rank that was out of touch sends into a link that has been left

**State:** partly mended, for a rank that can tell that it was cut off.

**How it showed.** A server was cut off while a link elsewhere went gray. When it came back, payload entered that link, 352 ms after the onset.

**Cause.** The rank had yet to hear the verdict, and its transport sent again what was not acknowledged. When the verdict came it was no longer fresh, so the link was used for the debounce's 100 ms as well.

**Fix.** A monitored NIC that has asked in vain and heard nothing at all for 100 ms sends its segments without their contents. When it hears anything again it sends only acknowledgements for 25 ms, in which those who have
news for it repeat that (`transport/src/outage.rs`). And messages avoid a lossy link while its verdict is debounced. Of 40 random partitions, 29 leaked before and none does now. With the wait alone 23 did, and with the debounce's change too, 9.
Avoiding a drained link in its debounce as well made campaign seed 72 count an idle link.

A rank that had nothing to send during the cut, or was cut off for under 100 ms, cannot tell, and may use the link until the news is repeated. So may a rank in direct mode on a NIC that another rank monitors.

At first two servers in direct mode waited too, where one paused rank silences its rail. The wait then failed a call that had time to end (direct seed 2420). They no longer do, so they cannot tell either.

**Test.** `lab/sim/tests/gray_links.rs`: `a_rank_that_was_cut_off_sends_nothing_into_a_link_that_is_out` and `nor_does_one_that_was_deaf_or_away_for_longer_or_shorter`. `lab/sim/tests/direct.rs`: `a_pause_on_the_only_other_server_is_no_outage`.

**Cost.** A step that spans a partition takes 10 to 25 ms longer. In 2,000 campaign seeds 12,901 calls failed, where 12,793 had. A segment with no contents is now a `PathCheck` frame.
