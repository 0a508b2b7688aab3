# K8: A straggler inside the deadline, but in its margin, fails the step

**State:** by design.

**How it showed.** A rank that called 1.85 s into a deadline of 2 failed the step.

**Cause.** Agreeing that a call has failed takes messages, and so time, and it has to be over by the deadline. From when that begins, a call that has
not been voted for can no longer commit.

**Fix.** None is possible while the caller's deadline is the outer bound: a rank cannot tell a straggler that is about to come from one that never
will. A margin after the deadline would only rename the bound.

**Test.** None.

**Cost.** None.
