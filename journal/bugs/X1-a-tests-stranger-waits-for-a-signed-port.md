# X1: A test's stranger waits for ever at a port that signs

**State:** mended. It was the test's fault.

**How it showed.** Under `GRAYWIRE_LIBFABRIC=tcp`, `strangers_are_counted_and_change_nothing` did not end in 120 s. Without it, 4 of some 4,000 runs under stress stalled.

**Cause.** The test dials each of its rank's own ports, with no limit. Since S13's fix, libfabric's listener drops unsigned SYNs. So does an earlier job's signed connection between the same two ports, while it is in `TIME_WAIT`.

**Fix.** The stranger gives up a dial after 100 ms. The rig now says which ranks and stores are left of a job that hangs. Two Python tests, `test_results_land_without_a_wait` and one of `test_train.py`, each hung once on an overloaded machine, with no output kept. That is another matter, and is unexplained: 120 and about 2,000 more runs did not repeat it.

**Test.** That test.

**Cost.** None.
