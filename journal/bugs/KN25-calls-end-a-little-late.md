# KN25: In the outside check, a few calls end 50 to 345 ms late

**State:** open. Those that were traced are waits for a core, and impossible to mend, as in [H2](H2-a-starved-rank-returns-late.md). Those of `fabric-chaos` did not come again, and are not traced.

**Found by.** The outside check's `waits-skippers` and `fabric-chaos`.

**How it showed.** With seed 518093, a wait of 2.4 ms for an open call raised `TimedOut` after 73. The check allows 50, and its sentinels had seen no stall.

**Cause.** Eight ranks share the trial's two cores. The sentinels sleep, and so get a core at once, while a rank that has just been busy does not.
A copy of the client read the scheduler's counts around 204 such waits, with three seeds. But for one of 1.3 s that the judge accepted, these were the latest:

| Late by | The caller's thread ran | It waited for a core |
|--:|--:|--:|
| 58 ms | 10 ms | 50 ms |
| 54 | 14 | 45 |
| 53 | 11 | 44 |

So the thread was hardly ever blocked in the library. To start, drive and abandon a call takes it some 10 ms, and it has a fifth of a core.

**Fix.** None. No allowance for such waits fits in a timeout of 2 ms.

**Test.** `crates/graywire/src/driver/deadlines.rs`, `known_issue_the_first_long_wait_for_a_core_is_not_foreseen`.
