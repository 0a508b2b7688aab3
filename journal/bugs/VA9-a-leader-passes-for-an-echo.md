# VA9: A leader that keeps its step holds back a laggard's mismatch

**State:** mended.

**Found by.** An attempt to break the record of errors.

**How it showed.** At steps 5 and 3, and then 5 and 4, the laggard got `TimedOut` in place of `StepMismatch`.

**Cause.** [V1](V1-the-documented-loop-spins-for-ever.md)'s first fix took any repeat of the highest step for an echo.

**Fix.** Requests are held only if a rank that was behind has repeated it.

**Test.** `crates/engine/tests/job/heard.rs`, `a_leader_that_keeps_its_step_holds_nobody_back`.

**Cost.** None.
