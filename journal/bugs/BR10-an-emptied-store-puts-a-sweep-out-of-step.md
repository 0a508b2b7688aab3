# BR10: An emptied store puts a sweep out of step

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** Two ranks of three were killed while etcd was down, and it came back empty. From then on one rank's third trial was summed with the others' second.

**Cause.** A newcomer named its program's launch anew, so the survivors never read of it. Its start and their resync timed out together, and only some ranks lost a trial. All that had kept the sweep in step was in the store.

**Fix.** [A wrapper's runs are counted](../counting-runs.md) on its own machine.

**Test.** `python/tests/test_counted_runs.py`, `test_a_trial_that_ends_on_one_rank_alone_is_not_summed_with_the_next`, in its case of a timeout. `ranks_meet_only_in_one_trial_however_their_runs_end`, in `crates/settings`, draws the rest.

**Cost.** After such a fault an unnamed sweep may be refused for good.
