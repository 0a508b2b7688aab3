# UR7: After one failed trial, PyTorch's backend refuses every later one

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** Each trial had its own `GRAYWIRE_ATTEMPT`. After one had failed, every later one raised `ResyncNeeded`.

**Cause.** The backend took only a new `GRAYWIRE_LAUNCH` for a fresh start, where `graywire.init()` took a new attempt too.

**Fix.** Both take either.

**Test.** `python/tests/test_counted_runs.py`, `test_ur7_a_named_trial_of_pytorchs_needs_no_step_after_one_that_failed`.

**Cost.** None.
