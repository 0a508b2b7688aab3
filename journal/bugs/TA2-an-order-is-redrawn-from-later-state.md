# TA2: An order is drawn again from later state

**State:** partly mended.

**Found by.** The testing of the mended `train`.

**How it showed.** A sampler read a declared length as its epoch began. After a kill the bits differed.

**Cause.** A load drew the order from the present length, and the comparison did not see a `range`.

**Fix.** All of a sampler's variables are compared, so the script is refused. That may be only in a recovery, and the order is not brought back.

**Test.** `test_ta2_an_order_that_was_drawn_from_values_which_have_changed_is_refused` in `test_train_sound.py`.

**Cost.** Such a sampler needs a `state_dict`.
