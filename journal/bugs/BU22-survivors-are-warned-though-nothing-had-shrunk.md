# BU22: Survivors get `LeftOut` though nothing had shrunk

**State:** impossible.

**Found by.** A reading of the journal.

**How it showed.** A quorum ends unseen, and is replaced. The survivors get `LeftOut` once, which no printed loop catches.

**Cause.** They have just the same input if that quorum was cut off, shrank the job, committed steps, and ended while the store was away or forgot. Those steps must not be lost unsaid.

**Fix.** None exists while a shrink needs no store, or the store may forget. A second `resync` goes on.

**Test.** `crates/engine/tests/job/outlived.rs`, `the_second_of_two_servers_is_told_only_if_the_store_may_have_forgotten`. `crates/engine/tests/job/refusals.rs`, `known_issue_a_quorum_that_ends_unseen_is_taken_to_have_gone_on`.

**Cost.** None.
