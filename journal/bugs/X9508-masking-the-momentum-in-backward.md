# X9508: A `backward` that writes to the momentum makes every fault fatal

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked the fix of [X8310](X8310-a-ranks-own-attribute-beside-a-buffer.md) and what followed it.

**How it showed.** Sparse training masked SGD's momentum in each step. After a kill all raised that no rank held the state.

**Cause.** The state of PyTorch's own optimizers is not copied ([X9302](X9302-optimizer-state-that-backward-moves.md)).

**Fix.** It is, once a step has been seen to write to it.

**Test.** `python/tests/test_train_holders.py`, `test_backward_may_write_to_the_momentum_of_pytorchs_own_optimizer`.

**Cost.** All still raise if the very first such step fails.
