# V8: A communicator that has ended for good comes back (other)

**State:** open.

**Found by.** The testing of outcomes, shrinks and messages, at `7c2265bb`, whose lines are cited. No fix has been tried.

- **Breaks** D213.
- **Trigger.** Shrink, regrow, a collective; then shrink and regrow again. The first small communicator's `resync` now succeeds, and shrinks the job.
- **Showed** 5 of 5; control 0 of 5.
- **Cause.** `engine/shrinks.rs:86-94` asks only whether the present roster has been used.
- **Fix.** Remember the retirement.

**Test.** `audit/repros/views/V8-an-ended-communicator-comes-back.py`.
