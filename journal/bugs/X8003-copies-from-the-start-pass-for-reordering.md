# X8003: A link that duplicates from the start hides a loss of large frames

**State:** mended. It came with a fix for [X7](X7-a-healthy-link-is-left-beside-a-pause.md) in `b907c3c1`.

**Found by.** An independent tester of that fix, with real processes.

**How it showed.** A link copied 5% of its frames from the start, and later lost 30% of its large ones. It was left after 183 to 296 ms, where it had taken 56 to 81.

**Cause.** A probe that is behind while two ends meet is put down to reordering, until a skipped probe has been awaited in vain. The last copy used to begin such a wait by accident.
Without that the link was taken to reorder for good, since a loss of large frames skips no probe.

**Fix.** That doubt lapses if no number is skipped in the three ticks after the meeting (`duplicates.rs`). One that is skipped is awaited as usual.
In 3,000 random onsets of reordering around the meeting, with copies and without, no link was left, before the fix or after it.

**Test.** `lab/link/tests/detection/duplicates.rs`: `copies_that_span_the_first_meeting_hide_no_loss_of_large_frames`.

**Cost.** None was measured. A port's state is no larger.
