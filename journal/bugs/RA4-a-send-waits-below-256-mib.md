# RA4: A send waits with only 240 to 256 MiB unread, and the job stands until the deadline (needless failure)

**State:** mended.

**Found by.** The testing of outcomes, shrinks and messages, at 7c2265bb.

**How it showed.** A step that sent 250 MiB before any receive stood at its 247th send, the second time.

**Cause.** A receiver told what it had read only in steps of 16 MiB.

**Fix.** While a sender waits for room it is told exactly. To widen the window by a step was tried first, and broke two tests of the documented bound.

**Test.** `crates/engine/tests/job/messages.rs`, `messages_that_have_been_read_hold_up_no_send`.

**Cost.** Each message still counts as 1 KiB more than it is.
