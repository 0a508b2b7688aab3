# X9508: A `backward` that writes to the momentum makes every fault fatal

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked the fix of [X8310](X8310-a-ranks-own-attribute-beside-a-buffer.md) and what followed it.

**How it showed.** Sparse training masked SGD's momentum in each step. After a kill all raised that no rank held the state.

**Cause.** The state of PyTorch's own optimizers is not copied ([X9302](X9302-optimizer-state-that-backward-moves.md)).

**Fix.** It is, once a step has been seen to write to it.

**Test.** `python/tests/test_train_holders.py`, `test_backward_may_write_to_the_momentum_of_pytorchs_own_optimizer`. `python/tests/test_train_known_issues.py`, `test_known_issue_the_first_step_whose_backward_writes_to_the_momentum_may_fail`, is expected to fail.

**What is left.** All still raise if the very first such step fails. Only a copy of that state at every step, in every job, would mend that.

**Cost.** A second copy of the state, in jobs that write to it.

**The end of it.** All the above is of the `train` that [has been replaced](../declared-state.md). The script keeps its bits: `x9508_*` in `python/tests/test_train_scripts.py`.
