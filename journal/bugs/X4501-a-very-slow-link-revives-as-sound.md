# X4501: A very slow link that its own queue silences comes back as if it were sound

**State:** mended.

**How it showed.** With hosts alone, one of a server's two links had a tenth of its rate, and the other lost 0.5%. In 1 of 40 seeds the gray one was left for the slow one, and steps cost 23 times as much where they had cost 2.4 ([R13](R13-gray-kept-beside-slow.md)).
With [more rounds](R9-short-calls.md) in a short call it was 12 of 40.

**Cause.** Both links were in use, and the slow one's queue silenced it for a moment. That finding replaced "very slow". The link then [revived](X2601-a-revived-link-goes-gray.md), and so counted as losing 0.01%, which is clearly better than the gray one.

**Fix.** A link that was found very slow does not revive in that hold-down (`detect/src/damping.rs`).

**Test.** `lab/sim/tests/gray_links.rs`: `a_gray_link_is_left_for_a_slow_one_unless_that_is_very_slow`, whose last case fails without it.

**Cost.** Such a link counts as dead until its hold-down ends. If its sibling dies too, both are tried.
