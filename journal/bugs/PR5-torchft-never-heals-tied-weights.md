# PR5: torchft never heals tied weights in place

**State:** mended.

**Found by.** The testing of public bug reports' situations.

**How it showed.** `PGTransport` posts a receive for each name before it waits for any. A tied weight's second was refused, in every quorum, so no step committed.

**Cause.** Two open receives may not write the same memory.

**Fix.** Under torchft, such a receive first waits for the earlier one. Other groups still refuse it, since there it is the mistake of a missing wait.

**Test.** `python/tests/test_torch_operands.py`, `test_under_torchft_a_tied_weight_is_received_under_each_of_its_names`. The first trial, with torchft itself, was run before and after; this test only after.

**Cost.** That `recv` blocks.
