# X4903: A decider that wakes to an old proposal gives a second cause

**State:** mended. The outcome and the step were the same for all.

**How it showed.** In forgetful seeds 49003584 and 49003885 a rank that had been paused named another exit than the rest did, though it could reach them all.

**Cause.** While the store was away another decider had proposed a close, and then taken a different one from the log. The proposal waited in the paused rank's queue. With that rank's own word it had a majority, and took effect at once.

**Fix.** A decider that has only just woken proposes such a close back, and waits for a tenth of the margin (`carry` in `group/bypass.rs`). A proposer that is still in the epoch makes it take effect, and one that has left answers with its close.

**Test.** `lab/sim/tests/known_failures.rs`, `a_stale_proposal_gives_no_second_cause`. Its first two seeds now also pass by X4906's fix, so it has a third, which needs this one.

**Cost.** Without the store, a decider that has just woken learns of a failure one round trip later. If it was paused beyond its own deadline it is fenced, where the old proposal would have told it Failed.
