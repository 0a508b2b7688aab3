# Z2601: A loss of the whole network excuses a gray link, even after it has ended

**State:** open.

**Found by.** Seed 751 of the short campaign, while a join's messages were five bytes longer for [views](../views.md). The join was then packed to its old size, so that seed passes as it did before, by luck.

**How it shows.** Every access link loses 30% of small frames for 300 ms. Near the end of that, or just after it, one link begins to lose 5% of everything. Hosts alone do not leave that link within 200 ms, nor before these short jobs end.

**Cause.** A link must stand out from what its server's other NICs lose, and their loss of small frames counts for large ones too. Their averages fade over 2 s or 20,000 probes, so they report a heavy loss long after it has ended.

**Tried.** In [this patch](Z2601-ended-loss.patch), a NIC that has reported a heavy loss drops its averages once it has lost nothing for 30 ms, over so many probes that it should have lost 20. The seed's link was then left after 202 ms, and in time once the NIC also stopped saying that it was unsure. `hosts_alone.rs` passed with it.
On a later prober the seed missed again, with no probe lost on the gray link. Its bursts come every 9.9 ms and rounds every 10, which may be why. The patch has not been tried on the test below, or on the other campaigns.

**Tried again,** with no timer: the averages are dropped after so many clean probes that 20 should have been lost. The test below then passed, but more healthy links were left, so it is not kept.
The stale average also shields links from [X3503](X3503-loss-that-rises-everywhere.md) when the network's loss comes back, so that must be mended first.

| Fresh seeds, all with X6703's patch | Without | With |
|---|--:|--:|
| Late for 5% just after the network's loss, of 60 | 56 | 18 |
| A link left for one such loss of the network, of 600 | 132 | 136 |
| A link left when it comes in repeated bursts, of 96 | 53 | 66 |

In 3,000 seeds of `campaign --direct` it also left one more healthy link (56000454), on losses from before the averages were dropped.
The join stays packed (BU42). The test below shows the bug whatever a join's size, and to unpack it would change a format for no gain.

**Test.** `lab/sim/tests/gray_links.rs`, `known_issue_a_loss_of_the_whole_network_excuses_a_gray_link_after_it_has_ended`.
