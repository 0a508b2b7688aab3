# RB9, VB4: Closing a side job stops the main one

**State:** mended.

**Found by.** The testing of the record of errors.

**How it showed.** With no fault, `close` ended a listener's receive, and the main job or the next trial needed a resync.

**Cause.** Every error counted, even one that the program had caused by closing.

**Fix.** That of a thread which has only ever sent and received does not, if it was listening before the close. The first fix excused every such wait, so after a watchdog's close a second `init` summed steps 5 and 6 (VB4).

**Test.** `crates/graywire/tests/errors.rs`, `a_listener_that_polls_stops_nothing_when_a_resync_or_a_close_ends_its_receive` and `and_one_that_a_watchdogs_close_has_ended`.

**Cost.** A thread whose steps are only messages, and whose job another thread joins and closes, passes for a listener.
