# OF3: A backoff never ends, and hides a link that loses half

**State:** partly mended. The backoff ends, but a gray link is left some 4 to 6 s late after one.

**Found by.** The testing of the operator's tools, on the fix of [Z2701](Z2701-the-detector-keeps-a-shared-bottleneck-full.md), which caused it.

**How it showed.** Both links of a server lost half for 1 s. One went on so, and the other lost 8% each way. There was no verdict in 20 s, and `status` said `HEALTHY`.
After the whole network had lost 30% for 0.5 s, a link that lost 1% was named after 4.5 s. The last release took 0.6 s.

**Cause.** A backoff begins at a loss of 50% on all of a server's links, and 12.5% keeps it going. A wire's loss does not fall with the load, so it went on for ever.

**Fix.** The lower threshold holds for only 2 s after the higher was last seen (`probe/src/backoff.rs`). If the jam is real, the loss rises again as the price falls, and that renews the backoff.

**Failed attempt.** The ban on verdicts of loss in a backoff was suspected, but the few probes are enough to hide the link.

| In the prober's model, 8 seeds | The link that loses half is named | 1% after a loss on all links |
|---|---|--:|
| Before | Never in 8 s | 3.6 to 4.3 s |
| A ban of only 1 s | Never | 2.7 to 3.8 s |
| No ban | Once, before the backoff | 2.7 to 3.8 s |
| **The lower threshold lapses** | After 4.7 to 6.0 s | Not run |

**What is left.** [One budget](../one-budget.md) has since replaced the backoff and its file. A gray link is still late just after a loss on all links, since verdicts wait 0.5 s for a jam, and the network then counts as lossy.

**Test.** `crates/probe/tests/watch.rs`: `a_backoff_ends_though_the_better_link_still_loses`, and `known_issue_just_after_a_backoff_a_gray_link_is_left_late`.

**Cost.** A real jam may come back for a moment every few seconds. In 14 s, four models of shared hosts made 9, 7, 9 and 9 steps both before and after, with no false verdict.
A lasting loss on all links is no longer hidden by the backoff, and so some of them are left ([OG4](OG4-links-that-lose-alike-are-left.md)).
