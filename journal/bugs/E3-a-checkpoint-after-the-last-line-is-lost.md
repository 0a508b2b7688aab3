# E3, PR3: What a script saves after its last line, or leaves open, is lost

**State:** mended.

**Found by.** The testing of what the code assumes of other software, on `7c2265bb`.

**How it showed.** `torch.save` from a thread or an exit handler raised `PicklingError`. A file that was left open stayed empty. The launcher exited with 0.

**Cause.** `runpy` puts the launcher's `__main__` back when the script returns. The script's globals are then cyclic garbage, whose files the collector closes unflushed.

**Fix.** The script runs in a new `__main__` module that stays. `-m` uses the function that the interpreter does. Output is unbuffered, `${local_rank}` is substituted, and `PYTHON_EXEC` is honoured, as under torchrun.

**Test.** `test_a_script_sees_and_leaves_the_same`, in `test_run_scripts.py`. It runs one script under both launchers.

**Cost.** `runpy._run_module_as_main` is a private name.
