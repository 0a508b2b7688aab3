# X5302: A lossy leaf gets a healthy link of another leaf left

**State:** mended.

**How it showed.** On a fabric with `detection = "host"` and two servers, all links of one lost 30 to 70% each way. In 10 simulated jobs of 24 a link of the other was judged silent. So it was in the campaign's seeds 3588 and 7011708.

**Cause.** Since [X1001](X1001-a-link-that-loses-nearly-everything.md), sparse echoes end no silence. That held for the silence beyond the leaf too, which is meant to find a leaf that is cut off. There the loopback shows that the link is sound,
and a liveness check that gets through now and then does not show that the reflector's is.

**Fix.** Any echo from beyond the leaf ends that silence, as before X1001. None of the 24 jobs now leaves such a link.

**Test.** `lab/sim/tests/gray_links.rs`, `a_lossy_leaf_takes_no_link_of_another_out`, and `a_few_echoes_from_beyond_the_leaf_clear_a_link` in `known_failures.rs`.

**Cost.** Such hosts no longer leave their links when their own leaf's uplinks all lose most frames but not all.
