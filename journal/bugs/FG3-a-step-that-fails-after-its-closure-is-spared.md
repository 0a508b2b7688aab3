# FG3: A step that fails after its closure is taken twice

**State:** open.

**Found by.** A tester of the second fix of NB5.

**How it showed.** `optimizer.step(closure)` failed after the closure, under Muon or fused ZeRO. Part of the step was applied twice, with no error.

**Cause.** A step with a closure is judged by its parameters' versions, which such writes do not raise.

**Fix.** None has been tried. `c39960d5` has the bug too.

**Test.** `python/tests/test_half_steps.py`, `test_known_issue_fg3_...`.
