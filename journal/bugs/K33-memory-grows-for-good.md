# K33: Memory grows for good, with names, failures and an idle communicator's re-plans

**State:** partly mended. Re-plans are; the half KB for each name and the few KB for each failure are not.

**How it showed.** An idle communicator kept one plan for each change of the links, so a flapping link grew it with no action of the caller's.

**Cause.** Agreed versions waited in a queue until the next call was planned.

**Fix.** A version is dropped as soon as a later one begins at the same call. A name is still kept, since a rank that forgot one could meet an old
call's pieces when it is opened again, and forgetting safely needs all members to agree that none holds it. A failure's entries are kept because a
communicator that is opened later must read them, and because the ranks' copies are what refill a store that has lost them. Neither was attempted.

**Test.** `crates/engine/tests/job/costs.rs`, `an_idle_communicator_keeps_only_the_last_of_its_re_plans`, and
`known_issue_a_dropped_subgroup_is_never_forgotten` for what is left.

**Cost.** None.
