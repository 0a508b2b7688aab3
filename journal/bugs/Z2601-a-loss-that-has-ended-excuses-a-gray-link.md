# Z2601: A loss of the whole network that has ended excuses a gray link

**State:** mended.

**Found by.** Seed 751 of the short campaign, once a join's messages had grown by five bytes for [views](../views.md).

**How it showed.** Every access link lost 30% of small frames for 300 ms. Near the end of that, one link began to lose 5% of everything, in bursts. Hosts alone had not left it when the job ended, over 200 ms later.

**Cause.** A link must stand out from what its server's other NICs lose. Their averages fade over 2 s or 20,000 probes, so they went on reporting a heavy loss long after it had ended.

**Fix.** A NIC that has reported a heavy loss drops its averages once it has lost nothing for 30 ms, over so many probes that it should have lost 20 (`probe/src/siblings.rs`). It then also stops saying that it is unsure. With the averages alone dropped, the link was left after 202 ms.
The two figures are first guesses, and no others were tried. The seed passes with little to spare, since the network's loss takes up the first 85 ms.

**Test.** `lab/sim/tests/known_failures.rs`, `exactly_these_seeds_miss_the_200_ms`.

**Cost.** If a heavy loss of the whole network comes back, it is a new onset.
