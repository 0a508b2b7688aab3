# RB15, VB2: `flush` and `close` confirm a refused send

**State:** mended.

**Found by.** The testing of the record of errors.

**How it showed.** A send whose handle was dropped was refused after a third rank had died. Nothing raised at the sender.

**Cause.** A flush saw open sends and those that had ended OK.

**Fix.** It also sees those that failed unheard. The first fix kept them until a resync, which a program that retries in place never makes (VB2). There a repeat, or one failed flush, answers them.

**Test.** `crates/engine/tests/job/refusals.rs`, `a_flush_fails_for_a_refused_send_until_its_caller_knows` and `a_refused_send_that_is_repeated_in_place_fails_no_flush`.

**Cost.** None.
