# FE5: `state_of` drops a pipeline stage's optimizer

**State:** mended.

**Found by.** A tester, at 9fee6ddf.

**How it showed.** With other layers on each rank, saves succeeded but had one stage's moments, and `restore` failed.

**Cause.** Each optimizer numbers its parameters from zero, and the outline is the first rank's.

**Fix.** Each rank's state has a key with a digest of its model's names, and `Writer` refuses a save with two of them.

**Test.** `test_fe5_` in `python/tests/test_saved_states.py`.

**Cost.** One empty entry in each save. PyTorch's own writers do not make the check, and stages whose names are alike pass for replicas.
