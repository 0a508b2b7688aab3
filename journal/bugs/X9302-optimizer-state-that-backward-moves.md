# X9302: A retry moves an optimizer's state twice

**State:** mended.

**Found by.** An independent tester of the Python clients.

**How it showed.** `backward` updated an optimizer's running estimate of the Hessian. After a retry the weights differed, with no error.

**Cause.** The snapshot took it that only an optimizer's step moves its tensors.

**Fix.** It copies them, unless they are those of `optimizer` and that is one of PyTorch's own. If one of those has been written to in a failed try, the rank counts as having failed in the update.

**Test.** `python/tests/test_train_holders.py`, `test_an_optimizers_count_and_the_state_that_backward_moves_outlive_a_recovery` and `test_all_raise_if_a_step_fails_after_backward_has_first_stepped_the_optimizer`.

**Cost.** Memory and time: a second copy of the state of any other optimizer, renewed at each step.
