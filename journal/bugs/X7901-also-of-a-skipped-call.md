# X7901: Ranks train different models if they go back to a scheduler whose call a replacement skipped

**State:** mended.

**Found by.** An independent tester of the Python clients.

**How it showed.** A scheduler was in `also` in the first and third calls of `train`. A rank that was replaced in the second had it at step 0 in the third, and ended with other weights, with no error.

**Cause.** The comparison of [X7002](X7002-a-skipped-calls-optimizer-is-used-again.md) took any difference in `also` for each rank's own state.

**Fix.** A rank remembers the optimizers and `also` of the calls that it skips. When a later call is given one, all raise unless the other ranks have the same state, or differ among themselves.
They also raise if a rank that has skipped differs in `also` from two or more that agree, since a new object may wrap old state.

**Test.** `python/tests/test_train.py`, `test_all_raise_if_they_come_back_to_a_scheduler_whose_call_was_skipped`.

**Cost.** Availability: such a job ends with an error, also if every rank has skipped that call. A replacement holds those objects until a call is given them again.
