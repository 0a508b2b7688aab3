# TC3: The twin's step changes a run with no fault

**State:** mended.

**Found by.** The testing of the mended `train`.

**How it showed.** A step summed its duration over the ranks for a log, and a later step read that log. The bits differed from a plain loop's. The fix of BU6 had caused this.

**Cause.** The clock raised a doubt, so the third step ran twice.

**Fix.** The twin runs no step. At first it ran none whose source named a call that may use a file, a socket or a process, which a library's call under another name got by.

**Test.** `test_tc3_` and `test_with_no_fault_a_step_that_reads_a_clock_runs_once` in `test_snapshot_trials.py`.

**Cost.** A step that is not deterministic is refused only at the first fault.
