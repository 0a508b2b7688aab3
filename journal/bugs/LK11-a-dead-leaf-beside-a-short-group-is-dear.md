# LK11: A dead leaf beside a short last group costs 1.27

**State:** mended.

**Found by.** The testing of links.

**How it showed.** Five emulated servers of eight NICs were in groups of four and one. When one leaf died, steps took 1.27 times as long, where the links allow 1.11.

**Cause.** That of [LK10](LK10-a-lost-leaf-overloads-the-server-that-keeps-its-link.md). Also, a channel was closed only if every server had lost it.

**Fix.** It is [closed once most have](../usable-bandwidth.md). The real job now takes 1.134 times as long. With steps of half the size the simulator gives 1.18, and 1.17 if all five lose the rail.

**Test.** `a_dead_leaf_beside_a_short_group_is_cheap`, in `lab/sim/tests/gray_links.rs`.

**Cost.** That of LK10.
