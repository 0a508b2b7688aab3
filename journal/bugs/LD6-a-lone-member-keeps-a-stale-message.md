# LD6: A subgroup of one member keeps a stale message

**State:** mended.

**Found by.** The following up of other tests' leads.

**How it showed.** A ring of one sent to itself, and the job's sum then failed. The loop resynced whatever had `must_resync`, and every later message was a step late.

**Cause.** A lone member never needed a step.

**Fix.** It does once it has had messages. A resync with no step is enough there.

**Test.** `crates/engine/tests/job/heard.rs`, `a_lone_member_needs_a_step_only_if_it_has_messages`.

**Cost.** None.
