# X7006: A later call's short deadline fails an earlier call that had time left

**State:** open.

**Found by.** An independent tester of the Python clients.

**How it showed.** A straggler was well within the deadline of an all-reduce. Another rank had queued a barrier behind that, with a much shorter deadline, and both calls failed on every rank.

**Cause.** The barrier must have its outcome by its own deadline, and cannot commit before the all-reduce. The only way to fail a call is to end the epoch, which settles all of its open calls.

**What a fix needs.** A close that fails the calls from one number on, and leaves the earlier ones open, which is a change to the commit protocol. It has not been tried. To let the barrier wait would break its deadline, and to fence it would fence a healthy rank. Meanwhile, wait for the open calls before making one with a shorter deadline.

**Test.** `crates/engine/tests/job/lateness.rs`, `known_issue_a_later_calls_short_deadline_fails_an_earlier_call`.
