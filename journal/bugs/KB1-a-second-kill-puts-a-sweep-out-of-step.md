# KB1: A second kill, or a slow store, puts a sweep out of step

**State:** mended.

**Found by.** A reading of the fix of [BK1](BK1-a-kill-puts-a-sweep-out-of-step.md).

**How it showed.** It was not seen in a run. A process that had once been kept out took any later error of PyTorch's store for the old store's end, and so repeated a trial that had failed on the others.

**Cause.** The mark was never cleared, and a timeout was taken for a closed store.

**Fix.** The mark is gone. Only a lost connection counts, and only before any offer. [A wrapper's runs are counted](../counting-runs.md) too, so a mistake here costs a refusal.

**Test.** `python/tests/test_counted_runs.py`, `test_kb1_but_one_whose_own_rank_0_is_killed_fails_with_it`. That guards the new rule, and passes on the old code too, whose branch needs two kills and a second start within rank 0. The tests of the count fail on the old code.

**Cost.** None.
