# LD18: A subgroup's `shrink_group` fails the default group

**State:** mended.

**Found by.** The following up of other tests' leads.

**How it showed.** With no fault, the next call failed on every rank, and the shrunk group raised `ResyncNeeded`.

**Cause.** The shrink is followed by a hidden resync with no step. That was refused, and counted as the caller's error.

**Fix.** Nobody hears it, so it does not count. Members then give their count of calls as the step. One that has had an error gives a step that no other can, so the group needs `recover(step)` just when it should.

**Test.** `python/tests/test_errors.py`, `test_a_subgroups_shrink_needs_a_step_only_after_an_error`.

**Cost.** A second hidden resync.
