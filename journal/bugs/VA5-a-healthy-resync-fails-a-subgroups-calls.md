# VA5: A resync with no error fails a subgroup's earlier calls

**State:** mended.

**Found by.** An attempt to break the record of errors.

**How it showed.** One rank came first to a resync at the end of an epoch. A long message, a posted receive and an overlapping sum in its subgroup failed.

**Cause.** [V10](V10-an-exit-costs-the-whole-deadline.md)'s first fix ended every subgroup's epoch.

**Fix.** Only those that already needed a step are ended.

**Test.** `crates/engine/tests/job/heard.rs`, `one_that_follows_no_error_lets_the_subgroups_calls_end`.

**Cost.** None.

A second healthy resync still ended them, since the first had made the subgroup need a step. Only an error does now: `crates/engine/tests/job/refusals.rs`, `resyncs_that_follow_no_error_end_no_receive_in_a_subgroup`.
