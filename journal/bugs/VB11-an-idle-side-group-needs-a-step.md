# VB11: An idle side group refuses a recovery with no step

**State:** mended.

**Found by.** The testing of the core's fixes.

**How it showed.** After one failed call in the default group, `recover()` raised `ResyncNeeded`. It worked in `7c2265bb`.

**Cause.** RB16's fix passed the missing step on to side groups.

**Fix.** They get 0, as subgroups do, since the default group has shown that all are at one place.

**Test.** `python/tests/test_side_groups.py`, `test_a_side_group_that_was_never_used_needs_no_step`.

**Cost.** None.
