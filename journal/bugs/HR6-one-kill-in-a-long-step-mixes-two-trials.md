# HR6: One kill in a long step mixes two trials

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** Shell loops with no launcher ran three trials. Rank 1 was killed early in a step of 12 s. Its second trial timed out before rank 0's `recover` did, and its third was summed with rank 0's second.

**Cause.** With no launcher, nothing showed that the new process had followed the lost one, so the survivors were not told. Nothing counted the trial that had timed out.

**Fix.** [A wrapper's runs are counted](../counting-runs.md), with no launcher too. A process whose wrapper is that of the lost one also ends the survivors' wait.

**Test.** `python/tests/test_counted_runs.py`, `test_nor_is_it_at_pytorchs_store_with_no_launcher` and `test_hr6_and_one_with_no_launcher_and_no_names`.

**Cost.** If the step outlasts the next trial's timeout, the rest of an unnamed sweep is refused. A loop that is typed into an interactive shell is not counted.
