# V3: One rank shrinks the job by an old vote, and the majority is left out (lost job)

**State:** open.

**Found by.** The testing of outcomes, shrinks and messages, at `7c2265bb`, whose lines are cited. No fix has been tried.

- **Breaks** D208, D24 and D212.
- **Trigger.** During a pause, ranks 3 and 4 of five try a shrink, and time out. All resync, and make 100 steps. Later rank 3 alone asks for the same shrink, and gets it at once, though rank 4 has not asked.
  The shrink of the other four then gives ranks 0, 1 and 2 `LeftOut`, and rank 4 `TimedOut`.
- **Showed** 5 of 5; control 0 of 5.
- **Cause.** `engine/shrinks.rs:213-219` keeps the joined child "for a retry", for good. A resync does not change the generation, so line 136 takes the old join for everyone's consent.
- **Fix.** Leave the child when a shrink fails, or when its caller next joins anything else of that origin.

**Test.** `audit/repros/views/V3-one-rank-shrinks-by-an-old-vote.py`.
