# SB10: A replacement erases another job's drain

**State:** mended.

**Found by.** The testing of the operator's tools.

**How it showed.** A rank moved to a spare, on which a job with another `TMPDIR` had drained a link. That drain was gone, from its file too.

**Cause.** To override the old machine's order, the rank gave its own machine's word a later time, and then stored that as an operator's undrain.

**Fix.** Such a word has a bit that marks it as an echo. No machine stores one, and the owner repeats it when its machine learns more.

**Test.** `tools/cli/tests/network/drains.rs`, `a_spare_writes_down_no_order_that_was_for_another_machine`. The first trials were run before and after; this test only after.

**Cost.** Two devices have one mark once in a million times, and not two million.
