# R1: A link that worsens gradually is found seconds late, and may be taken back

**State:** mended.

**How it showed.** A link that had lost 0.25% for a while was left 1.5 to 4.1 s after it reached 0.5%, and sometimes put back in service at that rate.

**Cause.** A mild average became the CUSUM's reference, and the alternative was five times that. From 0.2% up, 0.5% did not raise the sum.

**Fix.** The alternative stays at 0.5% (`Weights::to_faulty`). The sum then drifts up above the logarithmic mean of the two rates, and more losses make a unit of it.
The repro's links are left in 30 to 62 ms. The reference stops at 0.3%, since a case counts at most 255 gaps. Leaving every link from 0.15% was the other way: it is simpler, but costs
1.5 times on two NICs where the loss costs 1.06, and does nothing for uplinks.

**Test.** `lab/link/tests/detection/patterns.rs`, `a_link_that_was_known_to_lose_a_little_is_found_as_it_reaches_half_a_percent`.

**Cost.** A link that loses a steady 0.25% is ordered about two small probes for each other frame, where it had one for two. One between 0.3 and 0.35% may leave more than once.
