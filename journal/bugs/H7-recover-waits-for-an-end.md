# H7 = O10: `recover` hangs while a late commit is settled

**State:** mended.

**How it showed.** `recover` on a communicator that had not failed waited out the join timeout.

**Cause.** The request was put off until the epoch ended, and an epoch that went on did not take it up again.

**Fix.** A call that is overdue but has committed no longer troubles the epoch (see O1). Requests to join also keep no flag of their own now: `pursue_joins` decides from the member's state what they wait for.

**Test.** `crates/engine/tests/job/joins.rs`, `a_recovery_returns_though_a_late_commit_is_being_settled`. The rank that hears nothing must not be a witness, or the call fails. The rank that recovers must be no decider, or nothing is ever open for it to wait on: only with that case does the test fail when a recovery is put off until the commit is settled.

The first repro no longer runs, as its deaf rank is one of three and so a witness. With four ranks it held in 3 trials of 3.

**Cost.** None.
