# Q11: A returning host resets the plan

**State:** mended.

**Found by.** The testing of the launcher, on `7c2265bb`.

**How it showed.** Of two hosts with no spare, the survivor changed rank, and the count of restarts went back to 0.

**Cause.** The newcomer could win the lead with its empty plan.

**Fix.** That of [LD25](LD25-a-woken-spare-leads-by-an-old-plan.md).

**Test.** `test_a_returning_host_resets_neither_places_nor_counts`, in `test_run_peers.py`.

**Cost.** None is known.
