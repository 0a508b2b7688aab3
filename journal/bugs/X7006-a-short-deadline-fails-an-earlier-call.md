# X7006: A later call's short deadline fails an earlier call that had time left

**State:** impossible. That is, without breaking another promise.

**Found by.** An independent tester of the Python clients.

**How it showed.** A straggler was well within the deadline of an all-reduce. Another rank had queued a barrier behind that, with a much shorter deadline, and both calls failed on every rank.

**Cause.** The barrier must have its outcome by its own deadline, and cannot commit before the all-reduce. The only way to fail a call is to end the epoch, which settles all of its open calls.

**Why no fix is possible.** A close that fails the calls from one number on, and leaves the earlier ones open, was worked out on paper. The evidence has room for it: a member can promise never to vote for the later call.
But the later call's error says how many collectives committed, and that no later one did (`StepFailed.committed`), and every rank gets the same. Take two runs that are alike until the short deadline. In one the straggler then comes, and in the other it never does.
If the earlier call is to succeed in the first, the two need different counts, and the error must be given while they are still alike.

So the later call is late, or its healthy rank is fenced, or the earlier call ends with it. Only the last keeps P2. A program that waits for its open calls before it makes one with a shorter deadline never meets this.

**Test.** `crates/engine/tests/job/lateness.rs`, `known_issue_a_later_calls_short_deadline_fails_an_earlier_call`.
