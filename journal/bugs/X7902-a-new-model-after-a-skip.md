# X7902: After a skipped call, a later one with new random weights raises on every rank

**State:** mended.

**Found by.** An independent tester of the Python clients.

**How it showed.** A script put a new head on its model before the third call of `train`. A rank had been replaced in the second, and all raised.

**Cause.** The comparison of [X7002](X7002-a-skipped-calls-optimizer-is-used-again.md) came before DDP had handed out rank 0's weights, and a replacement's random numbers are not the survivors'.

**Fix.** If nothing has failed, that comparison leaves the model out. The weights are compared after the first step's two passes instead.
If rank 0 itself has skipped, and differs from others that agree, all still raise: its weights are not those of a run with no fault.

**Test.** `python/tests/test_train.py`, `test_new_weights_after_a_skipped_call_are_rank_0s_unless_it_has_skipped`.

**Cost.** One more digest of the weights in each call after a skip.
