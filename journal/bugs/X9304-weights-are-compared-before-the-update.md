# X9304: Weights that part in an update after a hand-over are not caught

**State:** mended.

**Found by.** An independent tester of the Python clients.

**How it showed.** An optimizer counted its steps in an attribute that its `state_dict` left out. A replacement used another rate, and ended with other weights than its peers, with no error.

**Cause.** That count was not handed over, and the weights were compared only before the update.

**Fix.** An optimizer's numbers and flags are handed over if they have changed. The weights are compared 1, 2, 16 and 256 steps after a recovery, and when that call ends.

**Test.** `python/tests/test_train_holders.py`, `test_all_raise_if_an_update_after_a_recovery_parts_the_weights` and `test_an_optimizers_count_and_the_state_that_backward_moves_outlive_a_recovery`.

**Cost.** Five more digests of the weights after a recovery.
