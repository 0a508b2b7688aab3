# LD8: A host whose rails are dead keeps its place

**State:** mended.

**Found by.** The following up of other tests' suspicions, on `7c2265bb`.

**How it showed.** Every new job included it, until the run ended beside an idle spare.

**Cause.** Any host that was heard kept its place.

**Fix.** Reports take each network in turn, so the leader knows which each host has lost. One with no rail gives way once a rank begins a recovery. For faults that launchers cannot see, a host that is the first to fail twice gives way, and then the others in turn. The ranks' own errors were not used, since of two hosts each blames the other.

**Test.** `test_a_host_that_has_lost_every_rail_gives_way`, in `test_run_plans.py`. So is `test_a_host_that_keeps_failing_gives_way`.

**Cost.** A script that always fails moves hosts about before the run ends. A rail that has never worked is found only by the second rule.
