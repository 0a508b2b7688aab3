# I3, BU15, VB5: Survivors that wait in a subgroup keep a replacement out

**State:** mended.

**Found by.** The testing of clients' records, at 7c2265bb.

**How it showed.** A rank died between the job's resync and its subgroups'. The job stood for a whole join timeout, and the next replacement's `init` timed out. Callers that retried only subgroups' calls met it after one kill (BU15).

**Cause.** Survivors waited in the subgroup for the replacement, which waited in the job for them.

**Fix.** [The subgroup's join gives way](../joins-that-cannot-end.md), with `ResyncNeeded`. The job now stood for 1.5 s in place of 30. The first fix also gave way to a peer's plain recovery on another thread (VB5).

**Test.** `crates/engine/tests/job/impasses.rs`, `a_wait_in_a_subgroup_gives_way_to_a_member_that_waits_in_the_job` and `it_waits_on_for_one_that_is_only_late`. `python/tests/test_documented_loops.py` strikes the printed loops.

**Cost.** Where the job needs a resync and one thread of a peer waits in it, a subgroup does not wait for that peer's other threads.
