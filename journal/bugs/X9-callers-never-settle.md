# X9: In one simulated job, callers that lose a server and the store never settle

**State:** open. It has not been traced.

**How it showed.** In rejoining seed 61103859, one of 16,000. The first of two servers is killed while the store is cut off. The unruly callers' subgroup then commits no call, and makes none after 1.4 s. No sum was wrong and no outcome split.

**Cause.** Unknown. It may be the callers' own, as [X8](X8-a-subgroup-never-has-its-first-join.md) was. The seed passes at `04ee869`, so a later fix may have caused it, or only moved its timing.

**Fix.** None has been tried.

**Test.** `lab/sim/tests/known_failures.rs`, `known_issue_callers_that_lose_a_server_and_the_store_never_settle`.

**Cost.** None.
