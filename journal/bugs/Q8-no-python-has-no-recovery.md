# Q8: `--no-python` turns off all recovery

**State:** mended.

**Found by.** The testing of the launcher, on `7c2265bb`.

**How it showed.** One killed rank ended a run under `train`, and a drain did nothing.

**Cause.** The lease and the way to the launcher were lost in `exec`.

**Fix.** The lease is a memfd and reports go through a pipe. A program opens both through `/proc`, by a variable. Inherited descriptors would not have passed a wrapper that uses `subprocess`.

**Test.** `test_a_wrapper_that_closes_descriptors_is_recovered_and_drained`, in `test_run_programs.py`.

**Cost.** A wrapper's killed child is a new job. A program in another container, or of another user, only logs that it cannot be recovered.
