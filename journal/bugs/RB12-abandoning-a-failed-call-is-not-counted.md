# RB12, VB7: Abandoning a call that has just failed is not counted

**State:** mended.

**Found by.** The testing of the record of errors.

**How it showed.** A call reached its deadline between a look and `abandon`. The step was repeated, and another subgroup summed 5 with 6.

**Cause.** `abandon` counted only if a request was open.

**Fix.** One that has failed unheard will do, until a later collective there has succeeded. The first fix lacked that end, so an idle `abandon` stopped the job 100 steps later (VB7).

**Test.** `crates/engine/tests/job/refusals.rs`, `a_call_that_has_failed_unheard_is_still_there_to_abandon`.

**Cost.** None.
