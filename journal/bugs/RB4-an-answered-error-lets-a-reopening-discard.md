# RB4: An answered error lets a reopening discard a message

**State:** mended.

**Found by.** The testing of the record of errors.

**How it showed.** One sum was retried. 100 steps later a subgroup was opened again after a healthy resync, and batch 6 was received as 5.

**Cause.** Any error between the job's last resyncs allowed that.

**Fix.** Only one that came after the member's last send or receive in that subgroup does.

**Test.** `crates/engine/tests/job/refusals.rs`, `an_error_from_before_a_message_lets_no_reopening_discard_it`.

**Cost.** None.
