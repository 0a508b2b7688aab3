# FG2: An optimizer whose step was cut short gives no template to load into

**State:** mended.

**Found by.** A tester of the second fix of NB5.

**How it showed.** After a failure in Muon's step, `get_state_dict` and so `dcp.load` raised. `c39960d5` resumed exactly.

**Cause.** Such an optimizer's `state_dict` raises, so that a half-made state is not handed on (FD10).

**Fix.** Its `state_dict` is [a template](../half-steps.md#a-template-that-cannot-be-handed-on), which cannot be saved, sent or loaded until a checkpoint has been read into it. A step with no learning rate is let through, since `get_state_dict` makes one.

**Test.** `python/tests/test_half_steps.py`, `test_an_update_that_was_cut_short_gives_a_template_to_load_into`.

**Cost.** None.
