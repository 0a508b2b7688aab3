# X12: In two simulated jobs, callers that lose the first of two servers never settle

**State:** open. It has not been traced.

**Found by.** The simulator's campaign of 104,000 new seeds, at `55962ea`.

**How it showed.** In rejoining seeds 71101360 and 71300737, of 16,000, the unruly callers' subgroup never commits again once the first of two servers has been killed. No sum was wrong and no outcome split.

**Cause.** Unknown. It may be the callers' own, as [X9](X9-callers-never-settle.md) was. Both seeds fail at `dc44c44` too.

**Fix.** None has been tried.

**Test.** `lab/sim/tests/known_failures.rs`, `known_issue_callers_that_lose_the_first_of_two_servers_never_settle`.

**Cost.** None.
