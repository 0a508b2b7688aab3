# TC3: The twin's step changes a run with no fault

**State:** mended.

**Found by.** The testing of the mended `train`.

**How it showed.** A step summed its duration over the ranks for a log, and a later step read that log. The bits differed from a plain loop's. The fix of BU6 had caused this.

**Cause.** The clock raised a doubt, so the third step ran twice.

**Fix.** The twin runs no step whose source names a call that may use a file, a socket or a process. `train` warns instead. That is a list of names, so a library's call that writes under another name still gets by.

**Test.** `test_tc3_` in `test_snapshot_trials.py`. `test_bu6_a_step_that_is_doubted_and_sound_` there has a step run on the twin, with its log in memory.

**Cost.** A script that saves checkpoints in its steps, as most do, gets only the warning.
