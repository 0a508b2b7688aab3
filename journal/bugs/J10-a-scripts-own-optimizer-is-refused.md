# J10: An optimizer of the script's own class is refused

**State:** mended.

**Found by.** The testing of `train`, on `7c2265bb`.

**How it showed.** "`optimizer.params` came out otherwise when `build` ran again".

**Cause.** The seal put the parameters' addresses among the constants.

**Fix.** It notes only that each group's parameters are declared. A load brings back which they are.

**Test.** `test_j4_j10_an_optimizer_of_the_scripts_resumes_from_torch_load` in `test_train_sound.py`, and Lion in the drawn scripts.

**Cost.** None.
