# K8: A straggler in the last part of the deadline fails the step

**State:** impossible. The margin is stated, and is limit 2.

**How it showed.** A rank that was 1.85 s late for a call with a deadline of 2 s failed the step.

**Cause.** Two promises meet at the deadline: a straggler inside it is no failure, and every rank knows the outcome by it. Let the last rank call a time t before another's deadline, with t less than a message takes between them.
The waiting rank then sees by its deadline just what it would see had the call never been made. In that case it must say Failed, so it says Failed in this one too, and the step cannot be OK anywhere. So every design has a margin, of at least the time to finish the call and to settle it.

**Fix.** None. To put the margin after the deadline would only break the other promise, on which callers' own timeouts rest. A caller that wants to wait a given time for stragglers adds `settling_margin` to it.

**Test.** `a_straggler_fails_nothing_inside_the_deadline_and_is_named_beyond_it`, in `crates/engine/tests/job/failures.rs`, holds the margin to what is stated. `known_issue_a_straggler_in_the_margin_fails_the_step`, beside it, shows the bug.

**Cost.** None.
