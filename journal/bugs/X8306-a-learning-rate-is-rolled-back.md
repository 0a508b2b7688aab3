# X8306: A setting that is made once is rolled back, and never made again

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked the fix of [X7201](X7201-a-rollback-leaves-its-flag-behind.md).

**How it showed.** `backward` set the learning rate whenever a variable of the script's showed a new epoch. After a failure in that step the ranks ended with different weights, with no error.

**Cause.** The retry was checked only for parameters.

**Fix.** It is checked for numbers, flags and texts too (`torch/_undone.py`). A rate in the optimizer's groups is set again before the update, and anything else raises.

**Test.** `python/tests/test_train_attributes.py`, `test_what_the_script_sets_in_backward_outlives_a_recovery`.

**Cost.** Availability: `train` raises if a retry with other data does not change an attribute that the failed try changed. So it does if a step fails while a flag is switched for a while, unless the retry makes a forward pass of the model meanwhile. Neither can be told from a lost setting.
