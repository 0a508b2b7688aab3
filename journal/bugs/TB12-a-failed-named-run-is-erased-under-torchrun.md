# TB12: A failed named run is erased under torchrun

**State:** mended.

**Found by.** The testing of `train` with a fresh batch of scripts, on `4c32678a`.

**How it showed.** After `train` the save failed, and the script called `sys.exit(1)`, as Hydra does. Its snapshots were erased.

**Cause.** Python's exit handlers are not told the status, so only an uncaught error counted.

**Fix.** The mark of a good end is made by a handler of the C library's, `on_exit`, which is told.

**Test.** `test_under_torchrun_a_script_that_catches_its_error_keeps_its_named_run` in `test_snapshot_calls.py`.

**Cost.** The extension needs glibc's `on_exit`.
