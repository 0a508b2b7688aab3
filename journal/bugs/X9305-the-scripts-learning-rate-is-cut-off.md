# X9305: A hand-over cuts the optimizer off from the script's learning rate

**State:** mended.

**Found by.** An independent tester of the Python clients.

**How it showed.** The script filled a tensor that was the optimizer's rate, or held its group. A replacement's rate stood still, with no error.

**Cause.** `load_state_dict` puts copies in the place of the groups and their tensors.

**Fix.** The old ones are filled, and put back.

**Test.** `python/tests/test_train_holders.py`, `test_the_script_may_hold_an_optimizers_group_and_its_rate`.

**Cost.** None.
