# TR1: Two ranks that fail together put a sweep out of step

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** Ranks 1 and 2 of three were killed in a sweep's first trial. Rank 2's next process was a little slower to start, and it alone lost its second trial. Its third was summed with the others' second: 1,002,000 for 3,000.

**Cause.** A process went on to the next rank 0's store only if it had seen the old job wait. Rank 1's knock had ended that wait. And nothing checked that the ranks were at one trial.

**Fix.** [A wrapper's runs are counted](../counting-runs.md), so a trial that is lost on one rank can no longer give a wrong sum. Nor is this one lost: rank 0 withdraws its offer once its job has begun, and a process that has had no offer when the store ends goes on to the next.

**Test.** `python/tests/test_counted_runs.py`, `test_a_trial_that_ends_on_one_rank_alone_is_not_summed_with_the_next` and `test_tr1_a_trial_that_comes_as_the_last_ones_store_is_ending_goes_on_to_the_next`.

**Cost.** See the entry for the count. If rank 0 dies between making its store and its offer, the others wait for another rank 0 until their timeout.
