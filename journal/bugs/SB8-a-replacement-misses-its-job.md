# SB8 and SC20: A replacement misses the next trial, or its own job

**State:** mended.

**Found by.** A third testing of starts.

**How it showed.** One that was given `comm.launch` timed out in the sweep's next attempt. One that a wrapper restarted with `--log rank1.txt` never joined.

**Cause.** The next attempt was appended to the last. The restarted rank was compared only with the first rank, with which it was no longer in step.

**Fix.** The attempt is replaced, and a `+` in it is escaped (SC20). A wrapped process takes the launch that its exact predecessor had.

**Test.** `the_next_attempt_takes_the_place_of_the_one_in_a_given_launch`, which was not run on the old code, and in `python/tests/test_identity_sweeps.py`, `test_a_wrapper_that_gives_each_rank_its_own_variables_can_replace_one`.

**Cost.** One claim for a wrapped rank.
