# X9901: A replacement that entered after a step back waits for its own reply

**State:** mended. The fix of [X9206](X9206-no-replacement-after-going-back-a-step.md) had made this state reachable.

**Found by.** An independent tester of the fixes to shrinks, with real processes.

**How it showed.** A job shrank to four ranks and then to two, and went back to the four with two replacements. The other two exited. The replacements' shrink timed out, though they had seen every other rank exit.

**Cause.** Before it claims, a replacement waits for a reply from each living rank outside the last winner. After a step back it may be one of those, and it never asks itself.

**Fix.** `may_claim` leaves out its own rank. A reply only shows that its sender has read of the process that asks, and `pursue` already waits until this process has read of itself. Every other rank is awaited as before.

**Test.** `crates/engine/tests/job/returns.rs`, `replacements_that_came_after_a_step_back_shrink_by_themselves`.

**Cost.** None.
