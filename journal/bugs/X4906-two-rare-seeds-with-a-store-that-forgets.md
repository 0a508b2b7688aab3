# X4906: With a store that forgets, a rare failure has two causes, or its two names in the wrong order

**State:** open. Sums, outcomes and steps were right. No fix was tried, and only the scenarios and their events were read.

**How it showed.** Forgetful seeds 2779 and 49000040, of 11,000 that were run.

In the first a server is killed and replaced while the first server and the store are paused and a leaf is down. Some ranks name one of its processes, and some another. It looks like the case that [X1405](X1405-two-causes-for-one-failure.md) cannot avoid.

In the second, one of two ranks is cut off, and paused with the store, and both are fenced. The error says that they lost touch, which is true, but names the healthy one first.

**Test.** `lab/sim/tests/known_failures.rs`, `known_issue_a_store_that_forgets_costs_a_cause_or_a_name`.
