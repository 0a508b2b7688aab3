# J9: A `GradScaler` forgets an overflow

**State:** mended.

**Found by.** The testing of `train`, on `7c2265bb`.

**How it showed.** A snapshot between `step` and `update` gave another scale.

**Cause.** What the scaler has found for each optimizer is not in its `state_dict`.

**Fix.** That is saved, by optimizer, and compared after a load.

**Test.** `j9_a_scaler_has_found_an_overflow` in `test_train_internals.py`.

**Cost.** None.
