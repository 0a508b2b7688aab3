# FG2: An optimizer whose step was cut short gives no template to load into

**State:** open.

**Found by.** A tester of the second fix of NB5.

**How it showed.** After a failure in Muon's step, `get_state_dict` and so `dcp.load` raised. `c39960d5` resumed exactly.

**Cause.** Such an optimizer's `state_dict` raises, so that a half-made state is not handed on (FD10).

**Fix.** None has been tried. The guard stays, since the bug that it mends is a wrong answer. A new optimizer can be loaded.

**Test.** `python/tests/test_half_steps.py`, `test_known_issue_fg2_...`.
