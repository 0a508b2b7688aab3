# SC1, SC2, SC3, SC6, SC10 and SC11: A wrapper's variables are judged by page faults

**State:** mended.

**Found by.** The testing of the fixes for sweeps. The first fix of BU3 caused all but SC3.

**How it showed.** One job never started if its wrapper gave each rank a cache of its own and rank 0 prepared data (SC1). A retry with another log file was no replacement (SC2). Sweeps over `LORA_RANK` or `FOLD=fold1` were summed, or never met (SC3, SC10),
as was the last trial of `bash -c` (SC6). After one replacement, a later trial was lost (SC11).

**Cause.** Any variable counted if the wrappers seemed out of step, and none if they seemed in step. Lists of names and numbers excused the rest.

**Fix.** That rule is gone, with its lists. A value counts only if this very task gave it to another run of the command. See [Trials that look alike](../trials-that-look-alike.md). SC6's children that run side by side are left, as a case of [BU3](BU3-two-jobs-with-one-identity.md).

**Test.** `python/tests/test_identity_sweeps.py`: its first four tests, and `test_a_sweep_stays_in_step_after_a_rank_was_started_again`. The bugs' scripts were seen to fail on the first fix; these tests were not run on it.

**Cost.** See BU3.
