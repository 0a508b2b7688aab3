# X1101: The two sides of a split are told different causes

**State:** open. The outcome and the step are the same on both.

**How it showed.** Four servers were split two and two, one way or both, with the store up. Ranks 0 to 3 were told "rank 7 (server 3) stopped answering", and ranks 4 to 7, about 40 ms sooner,
"rank 0 (server 0) stopped answering". It breaks D10. Limit 3 allows it only to a rank that alone reaches the store.

**Cause.** Not traced. Since [A5](A5-failed-needs-the-store.md) a close can come from two deciders or from the store, and each side seems to take another.

**Fix.** None has been tried.

**Test.** Only the check: `audit/check/run --seed 7412 --only fabric-chaos,fabric-unruly`. It depends on timing, and showed in both whole runs, but not in a third of these two trials.

**Cost.** None.
