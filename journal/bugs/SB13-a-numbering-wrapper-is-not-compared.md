# SB13: A wrapper that numbers its ranks is not compared

**State:** mended.

**Found by.** A third testing of starts.

**How it showed.** A wrapper on each node set `RANK` for two ranks, and its `a.py` was summed with its `b.py`.

**Cause.** Those numbers were not the launcher's, so the process had no origin.

**Fix.** At PyTorch's store its script is compared, if the wrappers are out of step. Its arguments are not, since the wrapper's own numbers are unknown. That is left as a case of [BU3](BU3-two-jobs-with-one-identity.md).

**Test.** `python/tests/test_identity_sweeps.py`, `test_a_wrapper_that_numbers_several_ranks_has_its_scripts_compared`.

**Cost.** None.
