# GA13: A scheduler turns off the refusal of a partial optimizer

**State:** partly mended. The silent drop is gone, and two sound loads are still refused.

**Found by.** A tester, who had been asked to break the fixes up to 5308d6aa.

**How it showed.** A script loaded with `dcp.load` and made its scheduler afterwards. Lookahead's slow weights were dropped in silence, as in [UR1](UR1-memorytrainer-drops-later-optimizer-state.md).

**Cause.** A load took an optimizer only if it took all of its groups' settings, and the template had no `initial_lr`.

**Fix.** It also takes one if it takes some of the groups and some of the state.

The tester also showed two sound loads that are refused, and they still are: one of all the groups and no state, and one whose template has a frozen layer that the save has state for. The reader sees just the same keys from an optimizer that makes its state late, and from a layer that is thawed later. Those would be wrong in silence, which is worse than an error.

**Test.** `test_ga13_` in `python/tests/test_saved_states.py`. `test_known_issue_ga13_` there is expected to fail.

**Cost.** As for UR1.
