# RA1: After any earlier replacement, a shrink or a new subgroup may need the store (lost job)

**State:** mended.

**Found by.** The testing of outcomes, shrinks and messages, at 7c2265bb.

**How it showed.** Long after some replacements, the store's host was cut off. Neither a shrink nor a new subgroup succeeded.

**Cause.** A new communicator's first epoch begins with the job's first processes. It had to end, and too few of its deciders were left.

**Fix.** Once the job has taken in all its members, each ends that epoch by itself as it opens the communicator.

**Test.** `crates/engine/tests/job/impasses.rs`, `an_earlier_replacement_makes_no_new_communicator_need_the_store`.

**Cost.** A subgroup that was dropped before a replacement, and is opened again, may still need the store. That was read, and not run.
