# X4906: With a store that forgets, a rare failure has two causes, or its two names in the wrong order

**State:** partly mended. Both seeds pass, but six forgetful seeds of 26,000 still give two causes. Sums, outcomes and steps were right.

**How it showed.** Forgetful seeds 2779 and 49000040, of 11,000 that were run. In the first a server is killed, and some ranks name one of its processes and some another.
In the second, one of two ranks is cut off, and paused with the store. The error says that they lost touch, which is true, but names the healthy one first.

**Cause.** In the first, one decider was dead and one was paused with the store, so two ranks that do not decide each wrote a close, with the exit that each had seen first. The store showed one, forgot it, and took the other.
In the second, the rank chose the cause after it had replied to its own report, but before it had read that reply. Both ends then seemed to owe one, and its own link was still marked as lossy.

**Fix.** A member that does not decide takes the reason that a decider tells it in place of its own (`adopt` in `diagnosis/mod.rs`). A member that has replied no longer counts itself as owing a reply.
These also mend seeds 57001144, 58013167, 58013613, 58016272 and 58017486.

*What is left.* Of seeds 57000000 to 57005999, four gave two causes before and three do now: 57001381, 57004037 and 57005362. Only their events were read. In each, a second close comes from or reaches a rank that had missed the first.
[X1405](X1405-two-causes-for-one-failure.md) shows that this cannot be avoided while those who had the first are out of reach. That they were has not been shown for these.
Of 20,000 more, 58000663, 58014092 and 58019187 give two causes, and were not read.

**Test.** `lab/sim/tests/known_failures.rs`, `a_close_without_the_deciders_has_their_cause_and_its_names_in_order`, and for the rest `known_issue_a_store_that_forgets_costs_a_cause`.

**Cost.** None.
