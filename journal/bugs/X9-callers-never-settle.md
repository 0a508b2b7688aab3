# X9: In one simulated job, callers that lose a server and the store never settle

**State:** mended. It was the fault of the campaign's callers.

**How it showed.** In rejoining seed 61103859, one of 16,000. The first of two servers is killed while the store is cut off. The unruly callers' subgroup then commits no call, and makes none after 1.4 s. No sum was wrong and no outcome split.

**Cause.** Ranks 0 and 1, which are half of the subgroup and have its lowest rank, were killed with nobody to see it. Every caller then asked only to shrink. The old processes might have been cut off and have won a shrink
by themselves, and their replacements had not been through a join of the subgroup, so each request timed out, as [X2406](X2406-a-minority-cannot-leave-out-the-silent.md) says it must.
The seed passes at `04ee869`, before `7945cef3` made the rule for replacements that strict in order to prevent a second job. A recovery would have succeeded, but no caller tried one again.

**Fix.** If ranks that could have shrunk by themselves were lost unseen, and the callers have not settled in half of their time, they go back to recovering. They must still settle in the same time. The library is unchanged.

**Test.** `lab/sim/tests/known_failures.rs`, `callers_that_lose_a_server_and_the_store_recover_where_they_cannot_shrink`.

**Cost.** None.
