# X3204: Hosts alone no longer leave all of a slow rail

**State:** open. It costs time only.

**How it showed.** In `graywire regret --seeds 11..11`, one NIC of each server's two runs at 31%, and a tenant crowds one of them. Steps take 37.0 ms, where they took 24.6, and the slowdown, though found in 66 ms,
is never routed around. Draw 0, a link that stalls, went from 31.8 to 36.0 ms. Of draws 0 to 29, seed 22 is also 6% slower.

**Cause.** Not traced. Draws 11 and 0 changed with the commit that mended [A9](A9-hosts-alone-are-late.md) or the one before it.

**Fix.** None was tried.

**Test.** `lab/study/tests/regret.rs`, `known_issue_hosts_alone_keep_some_of_a_slow_rail`.

**Cost.** None.
