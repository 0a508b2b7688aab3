# TR9: One kill ends a sweep whose trials are named

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** Each of four trials had its own `GRAYWIRE_ATTEMPT`. Rank 1 was killed in the first, and all the later ones timed out. `graywire.init()` did the same.

**Cause.** A trial with another name could not be heard by the last one's survivors. They waited for a replacement as long as it waited for them, and so came to each trial as that rank gave it up.

**Fix.** A wrapper's next process tells its last job that the rank will not come back, whatever their names. At PyTorch's store the records for that are common to all attempts. At Graywire's, a start that has waited a second writes it in the last launch's log, so a machine's attempts now share one store. See also [TR1](TR1-two-failed-ranks-put-a-sweep-out-of-step.md).

**Test.** `python/tests/test_counted_runs.py`, `test_a_kill_costs_a_sweep_of_named_trials_only_that_trial` and `test_tr9_so_it_does_at_rank_0s_store`.

**Cost.** A waiting start makes one more connection to the store. A named trial that ends on one rank before it has joined still costs the others their join timeout, and later trials may then time out too. No sum is wrong.
