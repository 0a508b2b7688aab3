# X6306: An error names a healthy rank, for a stall that was over before the step began

**State:** mended.

**Found by.** An independent tester of the recent fixes.

**How it showed.** With a deadline of 1 s, one rank was paused or cut off, and then hundreds of steps committed. When another rank failed to call, 26 of 68 errors said that the first had stopped answering.

**Cause.** An answer to the progress probe told of the worst stall of the last deadline, and the asker took that to have ended as it was told. A report also covered the whole of the last deadline, which begins well before the call does.

**Fix.** An answer covers only the time since the call was first made. A report leaves out what came before the last call that committed, unless an open call is older still.

**Failed attempt.** Reports that began at the last commit. A rank that is paused learns of a commit late, and so left out the very pause that had held the others up (the campaign's seed 9686).

**Test.** `crates/engine/tests/job/lateness.rs`, `a_stall_that_was_over_before_the_step_began_is_not_named`.

**Cost.** None.
