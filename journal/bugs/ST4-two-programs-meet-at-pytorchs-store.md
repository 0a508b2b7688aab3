# ST4: Two programs of a wrapper meet at PyTorch's store

**State:** mended.

**Found by.** The testing of starts.

**How it showed.** In `prepare.py; train.py` the first failed on one rank, whose second was summed with the other's first.

**Cause.** Nothing there compared programs.

**Fix.** Each answer has the process's origin. Rank 0 compares them, and refuses the job to all. See [who-is-in-a-job.md](../who-is-in-a-job.md).

**Test.** `python/tests/launchers.py`, `test_a_wrappers_second_program_is_not_summed_with_its_first`.

**Cost.** Wrapped ranks of one job with different commands need `exec` or a launch.
