# FG3: A step that fails after its closure is taken twice

**State:** mended.

**Found by.** A tester of the second fix of NB5.

**How it showed.** `optimizer.step(closure)` failed after the closure, under Muon or fused ZeRO. Part of the step was applied twice, with no error.

**Cause.** A step with a closure is judged by its parameters' versions, which such writes do not raise.

**Fix.** Versions are no longer looked at. [Every step that was cut short is refused](../half-steps.md#updates), unless it is one of `torch.optim`'s whose closure had not yet returned. That also covers a write before the closure, and a compiled step.

**Test.** `python/tests/test_half_steps.py`, `test_a_closure_spares_no_step_that_may_have_written` and `test_nor_does_compiling_it`.

**Cost.** Any other optimizer must be loaded after a failure in its closure too.
