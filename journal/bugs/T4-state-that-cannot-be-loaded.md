# T4: `train` holds state that no replacement can load

**State:** mended.

**How it showed.** A NumPy scalar as the learning rate trained well until the first fault.

**Cause.** `torch.load(weights_only=True)` refuses NumPy's types.

**Fix.** They are allowed. `train` tries a save and a load when it begins, and a load that fails later raises on every rank.

**Test.** `python/tests/test_train.py`, `test_an_optimizers_state_keeps_its_types_and_may_hold_numpys_numbers` and
`test_state_that_could_not_be_handed_over_is_refused_at_once`.

**Cost.** State that cannot be handed over is refused even in a job that would have met no fault.
