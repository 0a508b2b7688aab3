# X8: Callers that lose a server before their first join never go on

**State:** open. It has not been traced to its end, and may be the fault of the campaign's callers.

**How it showed.** In rejoining seed 7033322 the first of two servers is killed 2 us after the launch, and one of its replacements is cut off for 292 ms. The job itself recovers, but its unruly callers' subgroup makes no call in 20 s.

**Cause.** Unknown. After a join has timed out the campaign's replacements ask to shrink, while first processes that have never joined only ask to join, so each side may be waiting for the other.

**Fix.** None was tried.

**Test.** `lab/sim/tests/known_failures.rs`, `known_issue_callers_that_lose_a_server_before_their_first_join_never_go_on`.

**Cost.** None.
