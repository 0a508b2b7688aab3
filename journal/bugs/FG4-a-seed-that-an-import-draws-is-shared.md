# FG4: A seed that a preloaded module draws is shared by all ranks

**State:** open.

**Found by.** A tester of the second fix of UR5.

**How it showed.** A module seeded its generator from `random.randrange`, and every rank of a host drew the same samples.

**Cause.** The trial of imports lets draws from Python's global generator pass, since `rich` makes one and Transformers imports that.

**Fix.** None has been tried. `c39960d5` has the bug too.

**Test.** `python/tests/test_run_forks.py`, `test_known_issue_fg4_...`.
