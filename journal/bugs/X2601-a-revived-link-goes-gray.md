# X2601: A link that goes gray in its hold-down is kept while its healthy sibling is held out

**State:** mended.

**How it showed.** After a partition both links of a server had [revived](X1102-a-dead-link-beside-one-that-is-held-out.md), and both were used. One then lost 2%, or 30%. It was left only when the other's hold-down
ended, after 0.5 to 1.1 s. That was 6 of 80 random faults after a partition, all with two NICs and the switches' detection.

**Cause.** A revived link counted as losing 6%, and a verdict is renewed only when the loss changes sixteenfold. So nothing from 0.4% to 96% was news.

**Fix.** It counts as losing 0.01%. Any gray loss is then news, and clearly worse than the sibling's.

**Test.** `lab/sim/tests/gray_links.rs`: `so_is_one_that_goes_gray_in_it`, which fails at 6%.

**Cost.** A revived link is now preferred to a gray one. If it dies again that is one more reroute, and it does not revive twice.
