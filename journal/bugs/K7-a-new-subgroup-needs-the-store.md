# K7: After a replacement, a new subgroup needs the store

**State:** mended.

**How it showed.** With the store paused, `subgroup` waited out the join timeout.

**Cause.** A new subgroup reads of the replacement, and must end its first epoch, which only the store could do.

**Fix.** Members now end an epoch among themselves if the store is slow or lost (see A5), and that serves here too.

**Test.** `crates/engine/tests/job/joins.rs`, `a_new_subgroup_needs_no_store_after_a_replacement`, which times out if no decider proposes a close.

**Cost.** With the store down, opening it takes as long as members wait for the store first.
