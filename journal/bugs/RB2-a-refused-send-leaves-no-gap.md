# RB2, RB19, VB6: A refused send or receive leaves no gap

**State:** mended.

**Found by.** The testing of the record of errors.

**How it showed.** A send was refused, and all recovered before its caller had waited. Batch 6 was then received as 5. A receive did likewise, and so did PyTorch's `new_group` (RB19). The first fix missed a shrink (VB6).

**Cause.** A refusal breaks no stream, and its error counted only once it was heard.

**Fix.** The engine keeps unheard errors (`engine/unheard.rs`). The next send or receive of such a stream needs a resync. After a shrink that goes for any of the same tag and direction.

**Test.** `crates/engine/tests/job/refusals.rs`, `no_send_takes_the_place_of_one_that_was_refused_unheard` and `nor_after_a_shrink` and `nor_does_a_receive`.

**Cost.** With `retry_in_place` the next send is still taken for the repeat.
