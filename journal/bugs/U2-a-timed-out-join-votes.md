# U2: A join that has timed out still votes

**State:** mended.

**How it showed.** A server that had been shrunk away came back, and its `init` returned on the survivors' old votes. It then shrank them away, and ran as a second job.

**Cause.** A timeout ended the request, and left its vote standing in this epoch and every later one.

**Fix.** A join withdraws a margin before its deadline, by ending the epoch, and succeeds after all if it hears meanwhile that it had committed. A member that hears nothing by then, being cut off, says that it timed out. No call can commit without it, it learns of that join before any later one, and if that was a resync it is fenced until the next.

**Test.** `crates/engine/tests/job/joins.rs`, `a_join_that_has_timed_out_votes_no_more` and `a_rank_that_was_told_that_a_resync_timed_out_is_fenced_if_it_happened`.

**Cost.** A partner that comes in the last margin of the join timeout, at most 2 s, is too late. Each timeout ends an epoch.
