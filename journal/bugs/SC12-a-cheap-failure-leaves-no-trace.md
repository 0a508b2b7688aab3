# SC12: A cheap failure leaves no trace

**State:** mended.

**Found by.** The testing of the fixes for sweeps.

**How it showed.** A `cp` failed on rank 1, whose `--seed 1` was then summed with rank 0's `--seed 0`. `7c2265bb` was right.

**Cause.** The wrappers seemed in step, so the seed passed for the rank.

**Fix.** An option's bare number is a rank's own only if the option has a word such as `rank` in its name. A number within a word, or with no option, still rests on page faults, as [BU3](BU3-two-jobs-with-one-identity.md) says.

**Test.** `python/tests/test_identity_sweeps.py`, the case `no trace` of its first test. It was not run on the old code, on which the bug's script failed.

**Cost.** `--id $RANK` under a wrapper needs `exec`, or `GRAYWIRE_LAUNCH`.
