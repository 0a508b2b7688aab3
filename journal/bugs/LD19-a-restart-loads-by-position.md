# LD19: A restart loads each tensor into another

**State:** mended.

**Found by.** The following-up of other tests' leads, on `7c2265bb`.

**How it showed.** Tensors that were declared in a set's order were swapped after a restart.

**Cause.** A load went by position.

**Fix.** A snapshot names its tensors, layers, optimizers and objects, and a load goes by those names. Dictionaries get back the order that they had when the run began, since a step may go through one.

**Test.** `test_ld19_state_that_comes_in_another_order_is_loaded_by_name` in `test_train_sound.py`.

**Cost.** One more stream, which never changes.
