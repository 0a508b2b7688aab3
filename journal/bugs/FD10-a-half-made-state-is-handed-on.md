# FD10: A copy of a half-made optimizer's state lifts the refusal

**State:** mended.

**Found by.** A tester of the first fix of NB5.

**How it showed.** After a kill, all ranks loaded the leader's state, which held part of the failed step. Four steps of -1 gave -5.

**Cause.** Any load passed for a return to a whole state.

**Fix.** Such an optimizer's `state_dict` raises too. [A later rule](../half-steps.md) has replaced this.

**Test.** `python/tests/test_half_steps.py`.
