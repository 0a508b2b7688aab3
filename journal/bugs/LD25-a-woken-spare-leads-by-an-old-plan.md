# LD25: A woken spare leads by an old plan

**State:** mended.

**Found by.** The following up of other tests' suspicions, on `7c2265bb`.

**How it showed.** A paused spare woke as the leader was lost, and the job went back 40 steps. It depends on chance: one more run of five rounds before the fix did not show it.

**Cause.** Plans had no numbers, and a new leader acted on its own.

**Fix.** In [the agreement](../launchers-agreement.md), a new leader adopts its quorum's latest plan, and nobody accepts an older one.

**Test.** `test_a_woken_spare_does_not_lead_by_its_old_plan`, in `test_run_peers.py`. The seeded test checks each launcher's order of plans at every tick.

**Cost.** A plan takes a round trip more.
