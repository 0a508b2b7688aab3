# X2704: One slow link of two or three is left although that is far slower

**State:** mended. It is what the fix for [R5](R5-slow-links-are-all-left.md) had left.

**How it showed.** With one NIC of each server's two at 78%, steps cost 2.03 times as much, against 1.25 with detection off. With three NICs, 2.16 against 1.23.

**Cause.** One slow link was always left at once, even where it was half of its server's.

**Fix.** That now holds only for a quarter of the links, or for one that is very slow. Any other is left if the scheduler makes little use of it. With four NICs and one at 78% in every server, leaving still costs 1.38 against 1.22.

**Test.** `lab/sim/tests/gray_links.rs`, `one_slow_link_of_two_or_three_is_left_only_if_that_pays`. Without the fix it finds 2.01 against 1.29.

**Cost.** Such a link that is worth leaving goes half a second later, or not at all: one of two at half its rate now costs 1.90, as with detection off, and had cost 1.57.
