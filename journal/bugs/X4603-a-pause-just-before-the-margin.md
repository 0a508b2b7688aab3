# X4603: A pause that ends just before the margin can fail the step

**State:** open. It is a cost of the fix of [R16](R16-stale-sender.md), and a fix is left to try.

**How it showed.** `graywire campaign --seeds 9085..9085`. The first of two ranks is paused for 211 ms, and wakes 14 ms before the margin. A call takes under 10 ms there, so by D15 the pause is harmless. The step failed on both.

**Cause.** A NIC whose only peer is silent for over 100 ms takes itself for cut off, and holds its payload for 25 ms once it hears again, in case it has missed a verdict (`crates/transport/src/outage.rs`). Without that hold the seed passes.

**Fix.** None was built. To take the hold away would bring R16 back. It could be skipped where the job has no other link to use.

**Test.** `lab/sim/tests/known_failures.rs`, `known_issue_a_pause_that_ends_just_before_the_margin_fails_the_step`.

**Cost.** None.
