# R5: Slow links are left although that is far slower

**State:** mended.

**How it showed.** Seven NICs of eight ran at 75%. All seven were left, and steps cost 6.2 times as much, against 1.28 with detection off.

**Cause.** A link that was found slow was left at once if its server had one sound NIC.

**Fix.** That now holds only while one link, or a quarter of them, is unsound. With more, those verdicts are withdrawn, and a link is left only if the scheduler gives it less of its share than the server would keep
without all of them. The repro costs 1.29. A rate in the verdict would be simpler for the hosts, but a port has no room to measure one. The judge still takes a slow link that was left out of its bound.

**Test.** `lab/sim/tests/gray_links.rs`, `slow_links_are_kept_if_the_others_could_not_make_up_for_them`.

**Cost.** The first two may leave and return within a few ticks. Many very slow links are left after half a second, not at once.
