# E4: A script's `__file__` is relative

**State:** mended.

**Found by.** The testing of what the code assumes of other software, on `7c2265bb`.

**How it showed.** A script that finds its checkpoint from `__file__` resumed at step 0, and at step 5000 under torchrun.

**Cause.** `runpy.run_path` keeps the path as it is given.

**Fix.** It is joined to the working directory, as the interpreter does.

**Test.** `test_a_script_sees_and_leaves_the_same`, in `test_run_scripts.py`. It runs one script under both launchers.

**Cost.** None is known.
