# X4301: The emulated wire holds a late frame behind a later copy

**State:** mended.

**How it showed.** With copies 30 ms late and other frames 1 to 5 ms late, a link that lost nothing was left in 820 onsets of 4,000, and in 27 once this was mended. It was one cause of [X7](X7-a-healthy-link-is-left-beside-a-pause.md).

**Cause.** Both kinds waited in one line, which keeps its order. So the late frames were 30 ms late too, which is as good as lost, while the judge believed the scenario.

**Fix.** Copies have a line of their own.

**Test.** `lab/link/tests/faults.rs`, `a_late_frame_does_not_wait_for_a_later_copy`.

**Cost.** None.
