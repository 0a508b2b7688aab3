# FE8: `restore` spoils a schedule that c39960d5 saved

**State:** mended.

**Found by.** A tester, at 9fee6ddf.

**How it showed.** `MultiStepLR`'s milestones came back as strings, so the rate never dropped.

**Cause.** A save with no outline has only flattened paths, whose keys are strings.

**Fix.** Milestones become numbers again. Any other named value with keys that look like numbers is refused.

**Test.** `test_fe8_` in `python/tests/test_saved_states.py`.

**Cost.** Such a save must be loaded with `dcp.load` and a template, as c39960d5 did.
